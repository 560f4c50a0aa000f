#include "caller/loops/convoy.hpp"

#include <algorithm>

namespace tarn::loops {
namespace {

constexpr std::size_t kMostRemembered = 1 << 14;

bool overlap(const std::set<ArrayId>& some, const std::set<ArrayId>& others) {
  return std::ranges::any_of(some, [&](ArrayId id) { return others.contains(id); });
}

// The loops are then run one by one, and each shows what it needs.
bool is_left_to_lone_runs(const Status& status) {
  return status.code == Code::kNeedsSerial || status.code == Code::kNeedsLibraries ||
         status.reason == Reason::kOwnFailure;
}

}  // namespace

Uses Uses::in(const worker::Outcome& outcome) {
  Uses uses{.written = outcome.arrays_written, .runs_alone = !outcome.output.empty()};
  for (const auto& [array, blocks] : outcome.read) uses.read.insert(array);
  return uses;
}

void Uses::add(const Uses& more) {
  read.insert(more.read.begin(), more.read.end());
  written.insert(more.written.begin(), more.written.end());
  runs_alone |= more.runs_alone;
}

bool Uses::may_follow(const Uses& earlier) const {
  return !runs_alone && !earlier.runs_alone && !overlap(read, earlier.written) &&
         !overlap(written, earlier.written);
}

worker::Outcome join_convoy(const Operation& convoy, std::vector<worker::Outcome> outcomes) {
  const std::vector<Operation>& loops = std::get<Operation::Convoy>(convoy.kind).loops;
  const bool is_whole = std::ranges::all_of(outcomes, [](const worker::Outcome& outcome) {
    return outcome.status.ok() && !outcome.failure && !outcome.is_cut_short;
  });
  worker::Outcome all;
  Uses earlier;
  bool is_cut_short = false;
  const bool has_written = std::ranges::any_of(
      outcomes, [](const worker::Outcome& outcome) { return !outcome.groups_written.empty(); });
  std::uint64_t answers = 0;
  for (std::size_t k = 0; k < outcomes.size(); ++k) {
    Uses uses = Uses::in(outcomes[k]);
    uses.runs_alone &= !convoy.is_replay;
    if (is_whole && !uses.may_follow(earlier))
      all.failure = {.cause = "it depends on a loop that ran beside it"};
    earlier.add(uses);
    if (is_whole && !convoy.is_replay) loops[k].conclude(outcomes[k]);
    if (is_whole && has_written)
      answers = 31 * answers + loops[k].hash_answer(outcomes[k]).value_or(0);
    is_cut_short |= outcomes[k].is_cut_short;
    outcomes[k].partials.clear();
    all.append(std::move(outcomes[k]));
  }
  all.answers = answers;
  if (!convoy.is_replay && is_left_to_lone_runs(all.status)) {
    all.failure = {.cause = std::exchange(all.status, {}).message};
    all.needs_new_workers = true;
  }
  // A body that has read what is out of date may never end.
  all.needs_new_workers |= is_cut_short && all.status.ok();
  return all;
}

PastUses::Key PastUses::key_of(const Operation& loop, const Arrays& arrays) {
  return {loop.job.kernel, arrays.handles_in(loop.job.packed.bytes())};
}

// A new loop is taken to read all that it has handles to. A forall also writes them, except those
// with more elements than it has iterations.
Uses PastUses::guess(const Key& key, const Operation& loop, const Arrays::Census& arrays) const {
  const std::lock_guard lock(mutex_);
  if (const auto known = uses_.find(key); known != uses_.end()) return known->second;
  const Index iterations =
      detail::Lattice{.count = std::get<Operation::Loop>(loop.kind).layout.extents}.size();
  Uses uses;
  for (const Slot slot : key.second) {
    if (!arrays.live.contains(slot)) continue;  // It has gone since the loop was called.
    const KnownArray& array = *arrays.live.at(slot);
    const bool is_written = !loop.conclude && array.layout.size() <= iterations;
    (is_written ? uses.written : uses.read).insert(array.spec.id);
  }
  return uses;
}

void PastUses::note(const Key& key, const Uses& uses) {
  const std::lock_guard lock(mutex_);
  if (uses_.size() == kMostRemembered) uses_.clear();
  uses_[key].add(uses);
}

bool PastUses::has_run(const worker::CodeAddress& kernel) const {
  const std::lock_guard lock(mutex_);
  return kernels_.contains(kernel);
}

void PastUses::note_run(const worker::CodeAddress& kernel) {
  const std::lock_guard lock(mutex_);
  kernels_.insert(kernel);
}

Slot scanned_by(const Operation::Loop& loop, const Uses& uses, const Arrays::Census& arrays) {
  const KnownArray* largest = nullptr;
  for (const auto& [slot, array] : arrays.live) {
    if (uses.read.contains(array->spec.id) &&
        (largest == nullptr || array->layout.size() > largest->layout.size()))
      largest = array.get();
  }
  return largest != nullptr && largest->spec.layout == loop.layout ? largest->spec.slot
                                                                   : detail::kNoSlot;
}

}  // namespace tarn::loops
