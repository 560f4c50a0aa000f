#include "store/blocks/collector.hpp"

#include <algorithm>
#include <set>

namespace tarn::blocks {
namespace {

constexpr std::size_t kMaxAbandonedAtOnce = 1024;

}  // namespace

void Collector::tick() {
  collect_versions();
  // Until it has caught up, a replica can't tell an abandoned upload from one that is in its log.
  if (replica_->node().host.caught_up(replica_->group())) collect_uploads();
  count_hours();
}

void Collector::hurry() {
  if (applied_at_ticks_.size() >= 2) replica_->collect(applied_at_ticks_.end()[-2]);
  if (replica_->node().host.caught_up(replica_->group())) collect_uploads();
}

void Collector::collect_versions() {
  const ServiceOptions& options = replica_->node().options;
  const LogIndex applied = replica_->state().applied();
  LogIndex horizon = replica_->state().eras().before(applied, options.grace_entries);
  applied_at_ticks_.push_back(applied);
  if (applied_at_ticks_.size() > options.grace) {
    horizon = std::max(horizon, applied_at_ticks_.front());
    applied_at_ticks_.pop_front();
  }
  replica_->collect(horizon);
}

void Collector::collect_uploads() {
  Surroundings& node = replica_->node();
  const GroupState& state = replica_->state();
  std::set<CallId> open;
  for (const BlobId& blob : node.blobs.unreferenced(replica_->group())) {
    if (state.is_closed(blob.call)) {
      node.blobs.erase(replica_->group(), blob);
    } else {
      open.insert(blob.call);
    }
  }
  if (replica_->leading()) {
    for (const auto& [id, writes] : state.transactions().writes()) open.insert(id);
  }

  Abandon request{replica_->group()};
  for (const CallId& id : open) {
    const bool lapsed = node.leases.silence_of(id) > node.options.upload_lease;
    if (lapsed && !state.transactions().is_prepared(id) &&
        request.transactions.size() < kMaxAbandonedAtOnce) {
      request.transactions.push_back(id);
    }
  }
  if (request.transactions.empty() || abandoning_) return;
  abandoning_ = true;
  node.router.call(
      request, [self = shared_from_this()](const Result<Nothing>&) { self->abandoning_ = false; });
}

void Collector::count_hours() {
  const Surroundings& node = replica_->node();
  const CallRecords& calls = replica_->state().calls();
  if (calls.hour() != hour_ || calls.empty()) {
    hour_ = calls.hour();
    into_hour_ = 0;
  }
  if (++into_hour_ <= node.options.ticks_per_hour || !replica_->leading()) return;
  into_hour_ = 0;
  const auto day = std::chrono::duration_cast<std::chrono::seconds>(
      24 * node.options.ticks_per_hour * node.options.tick);
  const std::uint32_t now_s = node.scheduler.unix_seconds();
  const auto day_s = static_cast<std::uint32_t>(day.count());
  replica_->propose(EndHour{hour_, now_s - std::min(now_s, day_s)}, [](const Result<Bits>&) {});
}

}  // namespace tarn::blocks
