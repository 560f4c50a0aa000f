// One thing that a step does, kept so that it can be done again in another workspace.
#pragma once

#include <string>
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

  std::variant<Loop, Call, Writes> kind;
  worker::Job job;
};

}  // namespace tarn::loops
