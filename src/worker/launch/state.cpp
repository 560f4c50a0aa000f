#include "worker/launch/state.hpp"

#include <absl/strings/numbers.h>

#include "store/blocks/coarse.hpp"

namespace tarn::worker {
namespace {

// A run of blocks that have been read takes a tenth of this, with its copies on the way to the
// caller.
constexpr std::size_t kMemoryPerRunRead = 1024;
constexpr std::size_t kFewestRunsRead = 1 << 16;

// A launch that is over refuses its peers' calls with its status alone. So the first to know whose
// disk it was says so there, or they would blame whichever worker had passed the news on.
void name_failed_disk(Outcome& outcome, NodeId self) {
  std::uint32_t node = 0;
  if (!absl::SimpleAtoi(outcome.status.subject, &node))
    node = number(outcome.suspect.value_or(self));
  outcome.status.subject = std::to_string(node);
  outcome.suspect = NodeId{node};
}

}  // namespace

Index LaunchState::first_known_failure() const {
  const std::optional<Failure>& known = message().job.known_failure;
  return known && !is_serial() ? known->iteration : std::numeric_limits<Index>::max();
}

void LaunchState::note_failure(Index iteration) {
  Index lowest = lowest_failure();
  while (iteration < lowest && !lowest_failure_.compare_exchange_weak(lowest, iteration)) {
  }
}

// A launch may be given up after it has replied, while it serves others. They hear of it from their
// calls.
void LaunchState::report(Outcome outcome) {
  const std::lock_guard lock(mutex_);
  if (over_) return;
  if (outcome.status.ok()) {
    outcome_.add(std::move(outcome));
    const std::size_t most_runs =
        std::max(host().cache.memory_bytes() / kMemoryPerRunRead, kFewestRunsRead);
    if (host().cache.memory_bytes() != 0 && blocks::runs_in(outcome_.read) > most_runs)
      outcome_.read = blocks::coarsened(outcome_.read, most_runs / 2);
    return;
  }
  if (outcome.status.code == Code::kCannotSpill) name_failed_disk(outcome, host().self.node);
  end(std::move(outcome));
  host().wake_threads();
}

void LaunchState::note_copy(const workspace::BlockKey& key, std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  outcome_.traffic.arrays[array(key.first).spec.name].bytes_copied += bytes;
}

void LaunchState::supersede(Status status) {
  const std::lock_guard lock(mutex_);
  if (!over_) end({.status = std::move(status)});
}

void LaunchState::end(Outcome outcome) {
  outcome_ = std::move(outcome);
  over_ = true;
  on_end();
}

void LaunchState::add_work() {
  ++mark_;
  host().wake_threads();
}

void LaunchState::rest(std::uint64_t mark, Outcome outcome) {
  report(std::move(outcome));
  const std::lock_guard lock(mutex_);
  if (mark > rested_mark_) resting_ = 0;
  rested_mark_ = std::max(rested_mark_, mark);
  if (mark == rested_mark_ && ++resting_ == threads()) on_rest();
}

Outcome LaunchState::why_over() {
  const std::lock_guard lock(mutex_);
  return outcome_;
}

bool LaunchState::do_all_rest() {
  const std::lock_guard lock(mutex_);
  return resting_ == threads() && rested_mark_ == mark_;
}

void LaunchState::with_outcome(absl::FunctionRef<void(Outcome&)> use) {
  const std::lock_guard lock(mutex_);
  use(outcome_);
}

}  // namespace tarn::worker
