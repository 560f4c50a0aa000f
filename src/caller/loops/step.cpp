#include "caller/loops/step.hpp"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "caller/loops/resumable.hpp"

namespace tarn::loops {
namespace {

// Of operations that are joined for a replay, and so copied.
constexpr std::size_t kMostJoinedBytes = std::size_t{16} << 20;

// Null unless it is only writes that are in the caller's memory.
const std::vector<workspace::BlockWrites>* own_writes_of(const Operation& operation) {
  const auto* writes = std::get_if<Operation::Writes>(&operation.kind);
  return writes != nullptr && !writes->more ? &writes->blocks : nullptr;
}

worker::ArrayEffects writes_in(const worker::ArrayEffects& effects) {
  return {{}, effects.overwritten, effects.groups_written, effects.arrays_written};
}

}  // namespace

bool StepLog::has_writes_to_save() const {
  const std::set<ArrayId>& written = effects_.arrays_written;
  return !written.empty() && number(*written.begin()) < workspace::kFirstTransientId;
}

void StepLog::share_globals(Operation& operation) const {
  if (operation.job.globals.empty()) return;
  const auto latest =
      std::find_if(operations_.rbegin(), operations_.rend(),
                   [](const Operation& kept) { return !kept.kept_globals.empty(); });
  operation.kept_globals = {operation.job.globals,
                            latest != operations_.rend() ? latest->kept_globals : KeptGlobals()};
}

void StepLog::append(Operation operation, const worker::Outcome& outcome, Duration spent) {
  note(outcome);
  if (outcome.groups_written.empty()) return;
  if (!operation.is_resident) kept_bytes_ += operation.bytes();
  spent_ += spent;
  operation.job.globals = {};
  operation.job.watched_after.reset();
  operation.is_replay = operation.job.is_replay = true;
  operation.is_serial = outcome.thread.has_value();
  operation.files = outcome.files;
  if (operation.resumable && !operation.resumable->may_have_work()) operation.resumable = nullptr;
  operations_.push_back(std::move(operation));
}

// What the step has overwritten in full owes nothing to the snapshot.
void StepLog::note(const worker::ArrayEffects& more) {
  for (const auto& [array, blocks] : more.read) {
    if (!effects_.arrays_written.contains(array)) read_first_.insert(array);
    const auto own = effects_.overwritten.find(array);
    effects_.read[array].add(own == effects_.overwritten.end() ? blocks
                                                               : blocks.without(own->second));
  }
  effects_.add(writes_in(more));
}

bool StepLog::has_read_back(ArrayId array) const {
  return effects_.read.contains(array) && !read_first_.contains(array);
}

void StepLog::note_all_read(const std::map<Slot, Arrays::Pointer>& arrays) {
  for (const auto& [slot, array] : arrays)
    if (array->layout.block_count() > 0)
      effects_.read[array->spec.id].add(0, array->layout.block_count());
}

// A checkpoint holds only while the step depends on the blocks in it.
void StepLog::set_reads(blocks::BlockSets read) {
  effects_.read = std::move(read);
  checkpoint_ = {};
}

void StepLog::set_checkpoint(std::size_t operations, Operation::Writes puts) {
  TARN_CHECK(operations <= size());
  checkpoint_ = {operations, spent_, std::move(puts)};
}

Operation StepLog::next_replay(std::size_t& position, std::size_t end) const {
  if (position < checkpoint_.size) {
    position = checkpoint_.size;
    return {.kind = checkpoint_.puts, .is_replay = true};
  }
  Operation joined = operations_.at(position++);
  joined.job.globals = joined.kept_globals.whole();
  if (own_writes_of(joined) == nullptr) return joined;
  auto& blocks = std::get<Operation::Writes>(joined.kind).blocks;
  absl::flat_hash_set<workspace::BlockKey> written;
  const auto is_new = [&](const workspace::BlockWrites& writes) {
    return written.emplace(writes.slot, writes.block).second;
  };
  std::ranges::for_each(blocks, is_new);
  for (std::size_t bytes = joined.bytes(); position < end; ++position) {
    const auto* more = own_writes_of(operations_[position]);
    bytes += operations_[position].bytes();
    if (more == nullptr || bytes > kMostJoinedBytes || !std::ranges::all_of(*more, is_new)) break;
    blocks.insert(blocks.end(), more->begin(), more->end());
  }
  return joined;
}

Savepoint StepLog::savepoint() const { return {size(), kept_bytes_, spent_, writes_in(effects_)}; }

void StepLog::roll_back(Savepoint savepoint) {
  TARN_CHECK(size() >= savepoint.operations);
  while (size() > savepoint.operations) operations_.pop_back();
  checkpoint_ = {};
  kept_bytes_ = savepoint.kept_bytes;
  spent_ = savepoint.spent;
  savepoint.written.read = std::move(effects_.read);
  effects_ = std::move(savepoint.written);
}

bool Step::has_read_unsaved() const {
  return std::ranges::any_of(unsaved_beneath,
                             [this](ArrayId array) { return log.effects().read.contains(array); });
}

// A body's reads of transient arrays may go unreported.
bool Step::may_differ(const Operation& operation, const worker::Outcome& outcome) const {
  return operation.may_differ() ||
         (own_writes_of(operation) == nullptr && std::ranges::any_of(unrepeatable, [&](ArrayId id) {
            return outcome.read.contains(id) || tarn::number(id) >= workspace::kFirstTransientId;
          }));
}

blocks::BlockSets Step::unrepeatable_in(blocks::BlockSets blocks) const {
  std::erase_if(blocks, [this](const auto& entry) { return !unrepeatable.contains(entry.first); });
  return blocks;
}

// One that writes nothing is not replayed, and has shown at least that no body threw. Any other
// gives its result again. Of the blocks that it has written, only those that it has read or wholly
// overwritten can be compared, as another program may change the rest.
blocks::BlockSets Step::shown_by(const Operation& operation, const worker::Outcome& outcome) const {
  const bool is_serial = outcome.thread || !outcome.statics.empty();
  if (!is_serial && !outcome.groups_written.empty() &&
      (!operation.gives_result(outcome) || operation.has_sure_answer()))
    return {};
  blocks::BlockSets shown = sightings.unseen(unrepeatable_in(outcome.read));
  const bool has_new_values = may_differ(operation, outcome);
  for (const blocks::BlockSets* sets : {&outcome.read, &outcome.overwritten})
    for (const auto& [array, set] : *sets)
      if (outcome.arrays_written.contains(array) &&
          (has_new_values || unrepeatable.contains(array)))
        shown[array].add(set);
  return shown;
}

void Step::append(Operation operation, const worker::Outcome& outcome, Duration spent,
                  Sighting shown) {
  if (!outcome.groups_written.empty() && may_differ(operation, outcome)) {
    sightings.note_inputs(log.size() + 1, unrepeatable_in(outcome.read));
    operation.answer = operation.hash_answer(outcome);
    unrepeatable.insert(outcome.arrays_written.begin(), outcome.arrays_written.end());
  }
  log.append(std::move(operation), outcome, spent);
  sightings.note_written(outcome.arrays_written);
  shown.position = log.size();
  sightings.add(std::move(shown));
}

}  // namespace tarn::loops
