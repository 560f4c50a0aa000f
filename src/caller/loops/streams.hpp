// The caller's side of a workspace's streams: see worker/launch/running_stream.hpp.
//
// A loop's first run in a workspace is an ordinary launch, whose plans the workers keep as a
// *pattern*. Later runs with the same proof need only name that.
#pragma once

#include <absl/functional/function_ref.h>

#include "caller/loops/proofs.hpp"

namespace tarn::loops {

class WorkerGroup;

class Streams {
 public:
  // Shared by a chain's workspaces, which give up streams that keep failing.
  using Failures = std::atomic<int>;
  using RunAlone =
      absl::FunctionRef<worker::Outcome(const Operation&, std::optional<std::uint32_t> pattern)>;

  Streams(WorkerGroup& workers, Failures& failures) : workers_(workers), failures_(failures) {}

  worker::Outcome run(const Operation& stream, std::uint32_t step, RunAlone run_alone);

 private:
  struct Pattern {
    std::uint32_t number = 0;
    std::set<NodeId> nodes;                    // All that have it.
    std::map<NodeId, std::uint32_t> requests;  // Until they have been told.
    worker::Outcome effects;                   // What each run reads and writes.
  };
  using Outcomes = std::vector<worker::Outcome>;

  bool are_allowed() const;
  // How many of the first loops can be sent as one.
  std::size_t count_ready(std::span<const Operation> loops) const;
  worker::Outcome make_pattern(const Operation& stream, Operation loop, RunAlone run_alone);
  // If it succeeds, it adds each loop's own outcome to `each`.
  worker::Outcome send(const Operation& stream, std::span<const Operation> loops,
                       std::uint32_t step, Outcomes& each);
  void add_effects(std::span<const Operation> loops, worker::Outcome& outcome) const;
  void share_out(std::span<const Operation> loops, Duration taken, worker::Outcome& outcome,
                 Outcomes& each) const;

  WorkerGroup& workers_;
  Failures& failures_;
  std::map<std::shared_ptr<const Proof>, Pattern> patterns_;
};

}  // namespace tarn::loops
