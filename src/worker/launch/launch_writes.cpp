#include "worker/launch/launch_writes.hpp"

#include "worker/launch/launch.hpp"

namespace tarn::worker {

using workspace::BlockKey;

namespace {

std::uint64_t mark_of(Slot slot) { return std::uint64_t{1} << (slot % 64); }

}  // namespace

LaunchWrites::LaunchWrites(Launch& launch)
    : launch_(launch),
      slices_(launch.workspace(), launch.host().self.node, launch.message().turn) {}

LaunchWrites::~LaunchWrites() {
  if (forecast_) forecast_->end();
}

void LaunchWrites::forecast() {
  if (launch_.progress() && launch_.pieces()->can_sample()) {
    const auto array_bytes = [this] {
      double bytes = 0;
      for (const workspace::ArraySpec& spec : launch_.workspace().spec().arrays) {
        const workspace::OpenArray& open = launch_.array(spec.slot);
        if ((written_slots_ & mark_of(spec.slot)) != 0)
          bytes += static_cast<double>(open.layout.block_count()) *
                   static_cast<double>(open.shape.bytes());
      }
      return bytes;
    };
    forecast_ = std::make_shared<workspace::SpillForecast>(
        workspace::SpillForecast::WritingLoop{[this] { return launch_.pieces()->progress(); },
                                              array_bytes,
                                              [this] { launch_.pieces()->begin_sample(); },
                                              [this] { return launch_.pieces()->is_sampling(); }},
        launch_.message().nodes.size());
  }
  launch_.pager().heed(forecast_);
}

void LaunchWrites::expect(const SavePlan& plan) {
  Host& host = launch_.host();
  slices_.expect(
      {plan.transaction, host.self.node, plan.ends_step, &host.habits[&launch_.kernel()]});
}

void LaunchWrites::note_written(const BlockKey& key) {
  written_slots_ |= mark_of(key.first);
  const std::lock_guard lock(mutex_);
  assigned_.insert(key);
}

Result<std::shared_ptr<workspace::Draft>> LaunchWrites::draft(const BlockKey& key) {
  note_written(key);
  return launch_.or_give_up(slices_.draft(key));
}

Result<workspace::DenseWrites> LaunchWrites::dense_writes(const BlockKey& key) {
  const Stopwatch::Running running(launch_.blocks().opening());
  const auto found = draft(key);
  return found.ok() ? launch_.or_give_up((*found)->open()) : found.status();
}

Result<workspace::DenseWrites> LaunchWrites::own_terms(const BlockKey& key) {
  const Stopwatch::Running running(launch_.blocks().opening());
  note_written(key);
  const auto found = slices_.own_terms(key);
  return launch_.or_give_up<workspace::DenseWrites>(found.ok() ? (*found)->open() : found.status());
}

Status LaunchWrites::keep(workspace::BlockWrites writes, std::uint64_t sent) {
  note_arrival(sent);
  written_slots_ |= mark_of(writes.slot);
  if (!writes.assignments.empty()) {
    const std::lock_guard lock(mutex_);
    assigned_.emplace(writes.slot, writes.block);
  }
  return slices_.add(std::move(writes));
}

void LaunchWrites::report(Outcome& outcome) {
  const std::lock_guard lock(mutex_);
  for (const BlockKey& key : std::exchange(assigned_, {})) {
    const workspace::OpenArray& open = launch_.array(key.first);
    outcome.groups_written.insert(open.layout.group_of(key.second));
    outcome.arrays_written.insert(open.spec.id);
    if (slices_.cover(key)) outcome.overwritten[open.spec.id].add(key.second);
  }
}

}  // namespace tarn::worker
