#include "store/blocks/collector.hpp"

#include <algorithm>
#include <set>

namespace tarn::blocks {
namespace {

constexpr std::size_t kMaxAbandonedAtOnce = 1024;
constexpr std::size_t kBlobsPerSlice = 1024;

}  // namespace

void Collector::tick() {
  move_horizon();
  replica_->collect_remains();
  if (!collecting_) collect();
  if (replica_->node().host.caught_up(replica_->group())) abandon_lapsed();
  count_hours();
}

// A pass may be under way, so it takes two to see every version.
void Collector::hurry() {
  for (int pass = 0; pass < 2 && applied_at_ticks_.size() >= 2; ++pass) {
    while (replica_->collect_slice(applied_at_ticks_.end()[-2])) {
    }
  }
  replica_->collect_remains();
  while (erase_slice()) {
  }
  if (replica_->node().host.caught_up(replica_->group())) abandon_lapsed();
}

void Collector::move_horizon() {
  const ServiceOptions& options = replica_->node().options;
  const LogIndex applied = replica_->state().applied();
  horizon_ = replica_->state().eras().before(applied, options.grace_entries);
  applied_at_ticks_.push_back(applied);
  if (applied_at_ticks_.size() > options.grace) {
    horizon_ = std::max(horizon_, applied_at_ticks_.front());
    applied_at_ticks_.pop_front();
  }
}

void Collector::collect() {
  const bool has_more_versions = replica_->collect_slice(horizon_);
  collecting_ = erase_slice() || has_more_versions;
  if (!collecting_) return;
  replica_->node().scheduler.post([collector = weak_from_this()] {
    const auto self = collector.lock();
    if (self && !self->replica_->retired()) self->collect();
  });
}

bool Collector::erase_slice() {
  Surroundings& node = replica_->node();
  const GroupId group = replica_->group();
  // Until it has caught up, a replica can't tell an abandoned upload from one that is in its log.
  if (!node.host.caught_up(group)) return false;
  std::size_t left = kBlobsPerSlice;
  for (const CallId& call : node.blobs.unreferenced_calls(group)) {
    if (!replica_->state().is_closed(call)) continue;
    left -= node.blobs.erase_unreferenced(group, call, left);
    if (left == 0) return true;
  }
  return false;
}

void Collector::abandon_lapsed() {
  Surroundings& node = replica_->node();
  const GroupState& state = replica_->state();
  std::set<CallId> open;
  for (const CallId& call : node.blobs.unreferenced_calls(replica_->group()))
    if (!state.is_closed(call)) open.insert(call);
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
