#include "store/replication/stored.hpp"

#include "store/replication/excerpt.hpp"

namespace tarn::replication {
namespace {

// Version 2 adds Revival. Version 3 adds Swap, eras, and epochs in terms. Version 4 adds origins.
// Version 5 adds seals, and marks the proofs of a rollback. Version 6 adds the causes of eras.
constexpr std::uint8_t kFirstVersion = 1;
constexpr std::uint8_t kVersion = 6;

bool replay_update(Update update, Stored& stored) {
  Entries& entries = stored.entries;
  if (update.kept < stored.commit || update.kept > entries.last().index) return false;
  entries.truncate_after(update.kept);
  for (Entry& entry : update.entries) entries.append(std::move(entry));
  stored.term = update.term;
  stored.origin = update.place.origin;
  stored.proof = update.standing.proof;
  stored.commit = std::clamp(update.commit, stored.commit, entries.last().index);
  stored.condition = update.whole ? Condition::kIntact : Condition::kDamaged;
  return true;
}

bool replay_record(Record record, Stored& stored) {
  if (auto* update = std::get_if<Update>(&record)) return replay_update(std::move(*update), stored);
  if (auto* checkpoint = std::get_if<Checkpoint>(&record)) {
    Snapshot& snapshot = checkpoint->snapshot;
    stored.entries.reset(snapshot.position, std::move(snapshot.members),
                         std::move(snapshot.lineage));
    stored.commit = snapshot.position.index;
    stored.state = std::move(snapshot.state);
    stored.dropped = false;
    return replay_update(std::move(checkpoint->update), stored);
  }
  if (auto* revival = std::get_if<Revival>(&record)) {
    stored.tombstone = revival->tombstone;
    return replay_record(std::move(revival->checkpoint), stored);
  }
  stored.tombstone = std::get<Tombstone>(record);
  stored.dropped = true;
  return true;
}

}  // namespace

Position Tombstone::last_for(const Excerpt& other) const {
  if (epoch_of(history.commit.term) != epoch_of(other.commit.term)) return last;
  Entries entries;
  entries.reset(history.commit, {}, history.lineage);
  const Likeness likeness = compare(entries, history.commit.index, other);
  return likeness == Likeness::kContradictory ? Position{} : last;
}

storage::LogRecord encode_record(GroupId group, const Record& record) {
  return {group, !std::holds_alternative<Update>(record),
          wire::encode_flat(std::tie(kVersion, record))};
}

storage::LogRecord encode_label(GroupId group, const std::string& label) {
  return {group, true, wire::encode_flat(std::tie(kVersion, label))};
}

std::string label_in(const storage::GroupHistory& history) {
  if (history.records.empty()) return {};
  const auto record = wire::decode<std::pair<std::uint8_t, std::string>>(history.records.front());
  return record ? record->second : std::string();
}

Result<Stored> replay(const storage::GroupHistory& history) {
  Stored stored;
  bool damaged = history.damaged;
  for (const Buffer& bytes : history.records) {
    wire::Reader reader(bytes);
    std::uint8_t version = kVersion;
    reader.get(version);
    if (version < kFirstVersion || version > kVersion) {
      return fault(
          Code::kDenied,
          "the log has a record of version {}, and this build reads only up to version {}. "
          "Nothing was changed; run the version of Tarn that wrote it",
          version, kVersion);
    }
    reader.set_format(version);
    Record record;
    reader.get(record);
    if (!reader.ok() || !replay_record(std::move(record), stored)) {
      damaged = true;
      break;
    }
  }
  if (damaged) stored.condition = Condition::kDamaged;
  stored.needs_checkpoint = damaged;
  return stored;
}

}  // namespace tarn::replication
