// One thing that a step does, kept so that it can be done again in another workspace.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <variant>
#include <vector>

#include "caller/loops/kept_globals.hpp"
#include "caller/loops/kept_writes.hpp"
#include "caller/loops/sums.hpp"
#include "worker/outcome.hpp"
#include "worker/stencil/plan.hpp"

namespace tarn::loops {

class Resumable;
struct LotWork;

struct Operation {
  struct Loop {
    catalog::LayoutSpec layout;
    std::optional<stencil_form::Pass> stencil;  // Repeated until the sweeps are made.
    Index sweeps = 0;
    detail::Slot scanned = detail::kNoSlot;  // As in worker::LaunchedLoop.
    detail::Point4 origin{};                 // What its body adds to each index.
  };
  struct OnCall {
    GroupId group{};  // Of the element that it names.
    std::size_t block_bytes = 0;
    layout::Slices slice = 0;
  };
  // Made by the caller itself.
  struct Writes {
    std::vector<workspace::BlockWrites> blocks;
    std::shared_ptr<const KeptWrites> more;  // A serial loop's.
  };

  // Float increments that the caller made one after another, so that each is rounded.
  struct Sums {
    detail::Slot slot = detail::kNoSlot;
    std::map<BlockNumber, std::map<std::uint32_t, std::vector<TermInTurn>>> terms;  // By offset.
  };

  // Loops that are thought not to depend on one another, and so share a turn. They have this
  // operation's globals. It fails unless it does what they would one by one.
  struct Convoy {
    std::vector<Operation> loops;
  };

  std::variant<Loop, OnCall, Writes, Sums, Convoy> kind;
  worker::Job job;
  // The caller's last part in it, which may yet fail it. It is not repeated in a replay.
  std::function<void(worker::Outcome&)> conclude;

  // Set if its iterations are not the body's, so that it can't be serial. If a worker asks for
  // that, it fails, and this kernel is marked as the one to run instead.
  std::optional<worker::CodeAddress> serial_substitute;
  std::shared_ptr<Resumable> resumable;            // Null if every try starts from nothing.
  std::string what;                                // Such as "forall at main.cpp:12".
  KeptGlobals kept_globals;                        // In place of the job's, while a step keeps it.
  ambient::UsedFiles files;                        // That its first run used, likewise.
  std::shared_ptr<std::shared_ptr<LotWork>> lots;  // A loop's, which all copies of it share.
  // Set if a replay's result can be compared, which takes none of the user's code.
  const detail::Kernel* answering = nullptr;
  std::optional<std::uint64_t> answer;  // A hash of that which its first run gave.
  bool has_result = false;              // For a loop. A call's shows in its outcome.
  bool repeats_itself = false;          // Its body is known to, given the same values.
  bool is_replay = false;
  bool is_serial = false;    // This time, though its kernel may not be.
  bool is_deferred = false;  // Then it fails where it would become serial.
  bool has_sequel = false;   // It is not the last part of its loop.
  // No later operation of its step writes its blocks again, so they may be uploaded at once.
  bool ends_step = false;
  // It has the writes of loops that ran in the program, and counts toward the memory for those.
  bool is_resident = false;

  bool can_be_serial() const {
    const auto* loop = std::get_if<Loop>(&kind);
    return !is_deferred && !serial_substitute && (loop == nullptr || !loop->stencil);
  }
  // Whether it may write other values in a replay that gives it the same ones to read.
  bool may_differ() const;
  bool gives_result(const worker::Outcome& outcome) const;
  // Whether hash_answer() covers all its results.
  bool has_sure_answer() const;
  // For `answer`. Nothing if it has none that can be compared.
  std::optional<std::uint64_t> hash_answer(const worker::Outcome& outcome) const;
  // About how much of the caller's memory it takes.
  std::size_t bytes() const;
};

}  // namespace tarn::loops
