#include "worker/plans/planned_launch.hpp"

#include <bit>

#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

// It must seldom change, as other pieces need other plans.
Index iterations_in_planned_piece(const Launch& launch) {
  constexpr Index kFewest = 256, kMost = 8192, kPiecesPerThread = 4;
  constexpr Index kMostValueBytes = 1 << 17;
  const Index even = launch.threads() == 1
                         ? kMost
                         : launch.pieces()->left() / (kPiecesPerThread * launch.threads());
  const Index fitting =
      kMostValueBytes / std::max<Index>(static_cast<Index>(launch.kernel().value_size), 1);
  return static_cast<Index>(
      std::bit_floor<std::uint64_t>(std::clamp(std::min(even, fitting), kFewest, kMost)));
}

Buffer aligned_for_elements(Buffer values) {
  const bool is_aligned = reinterpret_cast<std::uintptr_t>(values.data()) % sizeof(Bits) == 0;
  return is_aligned ? std::move(values) : Buffer::copy_of(values.bytes());
}

}  // namespace

Pattern::Pattern(const Launch& launch)
    : loop(std::get<Loop>(launch.message().kind)),
      address(launch.message().job.kernel),
      kernel(launch.kernel()) {
  const PlannedLaunch* planned = launch.planned();
  if (planned == nullptr || !planned->supply_) return;
  plan = planned->plan_;
  supply = planned->supply_;
  piece_iterations = planned->piece_iterations_;
  words = plan->words_in(launch);
}

Status left_its_plan() { return fault(Code::kBusy, "a loop in a stream has left its plan"); }

PlannedLaunch::PlannedLaunch(Launch& launch, std::shared_ptr<LoopPlan> plan)
    : launch_(launch),
      plan_(std::move(plan)),
      age_(plan_->note_launch()),
      piece_iterations_(iterations_in_planned_piece(launch)) {
  if (age_ != LoopPlan::Age::kGrown) return;
  supply_ = plan_->supply_for(launch);
  if (!supply_) return;
  fetch_copies({});
  for (const auto& [node, neighbour] : supply_->neighbours) {
    launch.call<FetchHalos>(node, {launch.ref(), launch.host().self.node, neighbour.parts},
                            [this, from = node](FetchHalos::Reply reply, Duration) {
                              take_halos(from, std::move(reply));
                            });
  }
  PlanReport report{.words = plan_->word_mask()};
  if (launch.message().pattern) {
    for (const auto& [node, neighbour] : supply_->neighbours) ++report.requests[node];
    for (const NodeId node : supply_->homes_of_copies) ++report.requests[node];
  }
  launch.report({.plans = std::move(report)});
}

PlannedLaunch::PlannedLaunch(Launch& launch, const Pattern& pattern, const Task& when_copied)
    : launch_(launch),
      plan_(pattern.plan),
      age_(LoopPlan::Age::kGrown),
      piece_iterations_(pattern.piece_iterations),
      supply_(pattern.supply) {
  for (const auto& [place, word] : pattern.words)
    if (state_word(launch, place) != word) launch.give_up(left_its_plan());
  fetch_copies(when_copied);
}

void PlannedLaunch::fetch_copies(const Task& when_copied) {
  halos_.resize(supply_->halos.size());
  copies_.resize(copies_awaited_ = supply_->copies.size());
  awaited_ = supply_->neighbours.size() + copies_.size();
  for (std::size_t k = 0; k < copies_.size(); ++k) {
    const auto take = [this, k, when_copied, alive = launch_.shared_from_this()](Buffer contents) {
      if (contents.empty()) return;
      copies_[k] = std::move(contents);
      note_arrival();
      if (--copies_awaited_ == 0 && when_copied) when_copied();
    };
    launch_.blocks().fetch_copy(supply_->copies[k], std::nullopt, take);
  }
}

void PlannedLaunch::take_halos(NodeId neighbour, FetchHalos::Reply reply) {
  const std::vector<std::uint32_t>& numbers = supply_->neighbours.at(neighbour).halos;
  const auto bytes_of = [this](std::uint32_t number) { return supply_->halos[number].bytes; };
  if (!std::ranges::equal(reply, numbers, {}, &Buffer::size, bytes_of))
    return launch_.give_up(fault(Code::kInvalid, "a worker has sent halos of the wrong size"));
  Outcome fetched;
  for (std::size_t k = 0; k < numbers.size(); ++k) {
    const workspace::OpenArray& array = launch_.array(supply_->halos[numbers[k]].slot);
    fetched.traffic.arrays[array.spec.name].elements_fetched +=
        reply[k].size() / array.element_size;
    halos_[numbers[k]] = aligned_for_elements(std::move(reply[k]));
  }
  launch_.report(std::move(fetched));
  note_arrival();
}

void PlannedLaunch::note_arrival() {
  if (--awaited_ == 0) launch_.host().wake_threads();
}

}  // namespace tarn::worker
