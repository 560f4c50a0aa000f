#include "worker/plans/planned_launch.hpp"

#include <bit>

#include "base/thresholds.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

// It must seldom change, as other pieces need other plans.
Index iterations_in_planned_piece(const Launch& launch) {
  constexpr Index kFewest = 256, kPiecesPerThread = 4;
  const Index most = threshold(Threshold::kIterationsInPlannedPiece);
  constexpr Index kMostValueBytes = 1 << 17;
  const Index even = launch.threads() == 1
                         ? most
                         : launch.pieces()->left() / (kPiecesPerThread * launch.threads());
  const Index fitting =
      kMostValueBytes / std::max<Index>(static_cast<Index>(launch.kernel().value_size), 1);
  return static_cast<Index>(
      std::bit_floor<std::uint64_t>(std::min(std::max(std::min(even, fitting), kFewest), most)));
}

Buffer aligned_for_elements(Buffer values) {
  const bool is_aligned = reinterpret_cast<std::uintptr_t>(values.data()) % sizeof(Bits) == 0;
  return is_aligned ? std::move(values) : Buffer::copy_of(values.bytes());
}

}  // namespace

PlannedLaunch::PlannedLaunch(Launch& launch, std::shared_ptr<LoopPlan> plan)
    : launch_(launch),
      plan_(std::move(plan)),
      age_(plan_->note_launch()),
      piece_iterations_(iterations_in_planned_piece(launch)) {
  if (age_ != LoopPlan::Age::kGrown) return;
  supply_ = plan_->supply_for(launch);
  if (!supply_) return;
  halos_.resize(supply_->halos.size());
  copies_.resize(supply_->copies.size());
  awaited_ = supply_->neighbours.size() + copies_.size();
  for (std::size_t k = 0; k < copies_.size(); ++k) {
    const auto take = [this, k, alive = launch.shared_from_this()](Buffer contents) {
      if (contents.empty()) return;
      copies_[k] = std::move(contents);
      note_arrival();
    };
    launch.blocks().fetch_copy(supply_->copies[k], std::nullopt, take);
  }
  for (const auto& [node, neighbour] : supply_->neighbours) {
    launch.call<FetchParts>(node, {launch.ref(), neighbour.parts},
                            [this, from = node](FetchParts::Reply reply, Duration) {
                              take_halos(from, std::move(reply.values));
                            });
  }
}

void PlannedLaunch::take_halos(NodeId neighbour, std::vector<Buffer> reply) {
  const std::vector<std::uint32_t>& numbers = supply_->neighbours.at(neighbour).halos;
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
