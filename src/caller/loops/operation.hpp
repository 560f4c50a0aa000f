// One thing that a step does, kept so that it can be done again in another workspace.
#pragma once

#include <functional>
#include <map>
#include <variant>
#include <vector>

#include "worker/protocol.hpp"

namespace tarn::loops {

struct Operation {
  struct Loop {
    catalog::LayoutSpec layout;
    std::optional<stencil_form::Pass> stencil;  // Repeated until the sweeps are made.
    Index sweeps = 0;
  };
  struct Call {
    GroupId group{};  // Of the element that it names.
    std::size_t block_bytes = 0;
  };
  // Made by the caller itself.
  struct Writes {
    std::vector<workspace::BlockWrites> blocks;
  };

  // Float increments that the caller made one after another, so that each is rounded.
  struct Sums {
    detail::Slot slot = detail::kNoSlot;
    std::map<BlockNumber, std::map<std::uint32_t, std::vector<detail::Bits>>> terms;  // By offset.
  };

  std::variant<Loop, Call, Writes, Sums> kind;
  worker::Job job;
  // The caller's last part in it, which may yet fail it. It is not repeated in a replay.
  std::function<void(worker::Outcome&)> conclude;

  // About how much of the caller's memory it takes.
  std::size_t bytes() const;
};

}  // namespace tarn::loops
