// A launch's use of its loop's plan, and what it has fetched for that.
#pragma once

#include "worker/plans/loop_plan.hpp"

namespace tarn::worker {

// A launch's loop and its plan, kept so that a stream can repeat it in the same workspace.
struct Pattern {
  explicit Pattern(const Launch& launch);

  Loop loop;
  CodeAddress address;
  const detail::Kernel& kernel;
  // These are null on a worker that has no part in the loop.
  std::shared_ptr<LoopPlan> plan;
  std::shared_ptr<const Supply> supply;
  Index piece_iterations = 0;
  StateWords words;
  std::uint32_t requests = 0;  // How many other workers make of this one.
};

// What a streamed launch is given up with, if any of it can't run by its plan.
Status left_its_plan();

// Any thread may call it.
class PlannedLaunch {
 public:
  // On the loop's thread, as the launch begins. It asks for all halos and copies at once.
  PlannedLaunch(Launch& launch, std::shared_ptr<LoopPlan> plan);
  // In a stream, which asks for the halos itself. `when_copied` is called on the loop's thread.
  PlannedLaunch(Launch& launch, const Pattern& pattern, const Task& when_copied);

  // On the loop's thread, once for each neighbour.
  void take_halos(NodeId neighbour, FetchHalos::Reply reply);

  LoopPlan& plan() const { return *plan_; }
  bool is_young() const { return age_ == LoopPlan::Age::kYoung; }
  // Null unless the plan is grown, and still holds.
  const Supply* supply() const { return supply_.get(); }
  Index piece_iterations() const { return piece_iterations_; }

  // The launch's threads are woken when this turns true.
  bool has_all() const { return awaited_ == 0; }
  const std::byte* find(const Supply::Origin& origin) const {
    return (origin.kind == Supply::Origin::Kind::kCopy ? copies_ : halos_)[origin.number].data() +
           origin.offset;
  }

 private:
  friend Pattern;

  void fetch_copies(const Task& when_copied);
  void note_arrival();

  Launch& launch_;
  const std::shared_ptr<LoopPlan> plan_;
  const LoopPlan::Age age_;
  Index piece_iterations_;
  std::shared_ptr<const Supply> supply_;
  std::vector<Buffer> halos_, copies_;
  std::atomic<std::size_t> awaited_ = 0;
  std::size_t copies_awaited_ = 0;
};

}  // namespace tarn::worker
