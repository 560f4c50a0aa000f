// A launch's use of its loop's plan, and what it has fetched for that.
#pragma once

#include "worker/plans/loop_plan.hpp"

namespace tarn::worker {

// Any thread may call it.
class PlannedLaunch {
 public:
  // On the loop's thread, as the launch begins. It asks for all halos and copies at once.
  PlannedLaunch(Launch& launch, std::shared_ptr<LoopPlan> plan);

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
  // On the loop's thread.
  void take_halos(NodeId neighbour, std::vector<Buffer> reply);
  void note_arrival();

  Launch& launch_;
  const std::shared_ptr<LoopPlan> plan_;
  const LoopPlan::Age age_;
  const Index piece_iterations_;
  std::shared_ptr<const Supply> supply_;
  std::vector<Buffer> halos_, copies_;
  std::atomic<std::size_t> awaited_ = 0;
};

}  // namespace tarn::worker
