// What a worker remembers of the loops that are repeated: see detail/planned.hpp.
//
// A plan serves a launch only if nothing that an index could rest on has changed: the words of the
// state that its inspections have loaded, the globals, the ambient settings, and the layouts of the
// loop and of the arrays that it uses.
#pragma once

#include <atomic>
#include <mutex>

#include "worker/plans/supply.hpp"

namespace tarn::worker {

// Some words of a body's state, by their places in it.
using StateWords = std::map<std::size_t, detail::planned::StateWord>;
detail::planned::StateWord state_word(const Launch& launch, std::size_t place);

// Any thread may call it.
class LoopPlan {
 public:
  using Setting = std::pair<std::uint64_t, std::uint64_t>;  // A digest of what is compared whole.

  // What it takes is counted in `total_bytes`.
  LoopPlan(Setting setting, StateWords words, std::atomic<std::size_t>& total_bytes)
      : setting_(std::move(setting)), total_bytes_(total_bytes), words_(std::move(words)) {}
  LoopPlan(const LoopPlan&) = delete;
  ~LoopPlan() { total_bytes_ -= bytes_; }

  bool fits(const Setting& setting, const Launch& launch) const;
  // Those that are known to matter, as that launch has them.
  StateWords words_in(const Launch& launch) const;

  // Before it has any pieces, it counts what its launches cost.
  enum class Age : std::uint8_t { kYoung, kGrown, kGivenUp };
  Age note_launch();
  void note_work(double cpu_ns, Index iterations);

  // Keeps what an inspection in that launch has found from those words. `plan` may be null.
  void add(const Launch& launch, const StateWords& words, const PieceKey& key,
           std::shared_ptr<const PiecePlan> plan);
  bool wants_more(const Launch& launch) const;
  void give_up();
  std::shared_ptr<const Supply> supply_for(const Launch& launch);

 private:
  bool holds_in(const Launch& launch) const;  // Needs the mutex.

  const Setting setting_;
  std::atomic<std::size_t>& total_bytes_;

  mutable std::mutex mutex_;
  StateWords words_;
  std::map<Slot, std::pair<ElementType, catalog::LayoutSpec>> arrays_;
  Age age_ = Age::kYoung;
  int launches_ = 0;
  double cpu_ns_ = 0, iterations_ = 0;
  PiecePlans pieces_;
  std::size_t refused_ = 0;  // How many of those are null.
  std::size_t bytes_ = 0;
  std::shared_ptr<const Supply> supply_;
};

// It lives on the loop's thread.
class LoopPlans {
 public:
  // A new one if none fits. Null if the launch can have none.
  std::shared_ptr<LoopPlan> find(const Launch& launch);

 private:
  struct Kept {
    std::shared_ptr<LoopPlan> plan;
    std::uint64_t last_used = 0;
  };

  std::atomic<std::size_t> bytes_ = 0;
  std::uint64_t launches_ = 0;
  std::map<const detail::Kernel*, std::vector<Kept>> kept_;
};

}  // namespace tarn::worker
