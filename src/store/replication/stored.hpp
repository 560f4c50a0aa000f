// A replica's records in the shared log. No vote is stored: a vote needs a pre-vote from the same
// incarnation, and a restarted replica grants none for a term that it might have voted in.
#pragma once

#include "store/replication/entries.hpp"
#include "store/storage/log.hpp"

namespace tarn::replication {

struct Update {
  // The folder in which the replica last caught up.
  struct Place {
    static constexpr std::uint32_t kSinceFormat = 4;

    storage::Origin origin = storage::Origin::kUnknown;
    TARN_FIELDS(origin)
  };

  Term term = 0;
  bool whole = false;  // False while the replica is known to lack records that it may have saved.
  LogIndex commit = 0;
  LogIndex kept = 0;  // The entries after this index are replaced.
  std::vector<Entry> entries;
  Place place;
  struct Standing {
    static constexpr std::uint32_t kSinceFormat = 5;

    Sign proof = 0;  // See Raft::is_proof.
    TARN_FIELDS(proof)
  } standing;
  TARN_FIELDS(term, whole, commit, kept, entries, place, standing)
};

struct Checkpoint {
  Snapshot snapshot;
  Update update;
  TARN_FIELDS(snapshot, update)
};

// The replica was dropped.
struct Tombstone {
  // What its log had committed, which tells the history that it was of.
  struct History {
    static constexpr std::uint32_t kSinceFormat = 3;

    Position commit;
    Lineage lineage;
    TARN_FIELDS(commit, lineage)
  };

  Position last;  // Of its log.
  History history;
  TARN_FIELDS(last, history)

  // `last`, or nothing if it was left in a history that the other log has no part in.
  Position last_for(const Excerpt& other) const;
};

// The checkpoint of a replica that was dropped once and has been added again. Its new log may be
// shorter than the one that it gave up, so the tombstone stays.
struct Revival {
  Tombstone tombstone;
  Checkpoint checkpoint;
  TARN_FIELDS(tombstone, checkpoint)
};

using Record = std::variant<Update, Checkpoint, Tombstone, Revival>;

storage::LogRecord encode_record(GroupId group, const Record& record);

// Each label is the checkpoint of a group that doesn't exist, so it is renewed like any other.
constexpr GroupId group_of(Label label) { return GroupId{number(label)}; }
constexpr bool is_label(GroupId group) {
  return group == group_of(Label::kMark) || group == group_of(Label::kMap) ||
         group == group_of(Label::kSeal) || group == group_of(Label::kLeases);
}
storage::LogRecord encode_label(GroupId group, const std::string& label);
// Empty if it is lost.
std::string label_in(const storage::GroupHistory& history);

// What a replica starts from.
struct Stored {
  Condition condition = Condition::kDamaged;
  Term term = 0;
  LogIndex commit = 0;
  Entries entries;
  Buffer state;                        // The state machine's, at the base of `entries`.
  std::optional<Tombstone> tombstone;  // If the replica was ever dropped.
  bool dropped = false;                // And has not been added since.
  bool needs_checkpoint = true;
  storage::Origin origin = storage::Origin::kUnknown;  // As in Update.
  bool is_adopted = false;  // It is from a backup, and has not caught up since.
  Sign proof = 0;           // As in Update.
  Run run = 0;              // In which it starts.
};

// Fails with kDenied if a record has an unknown version.
Result<Stored> replay(const storage::GroupHistory& history);

}  // namespace tarn::replication
