// The catalog's replicated state, and the log entries that build it. It does no I/O.
#pragma once

#include <variant>

#include "store/catalog/directory.hpp"
#include "store/catalog/outcomes.hpp"
#include "store/catalog/roster.hpp"
#include "store/replication/host.hpp"

namespace tarn::catalog {

// Starts each log entry and snapshot.
inline constexpr std::uint32_t kFormatVersion = 8;
inline constexpr std::uint32_t kOldestFormatVersion = 2;  // That is still read.

// The founding that an adoption gave the stores, if that is to end all shares.
struct Adoption {
  static constexpr std::uint32_t kSinceFormat = 7;
  replication::FoundingId founding{};
  TARN_FIELDS(founding)
};

// As in ServiceOptions, or 0 if it is not known. Users' keys end when it changes.
struct KeyMark {
  static constexpr std::uint32_t kSinceFormat = 8;
  std::uint64_t value = 0;
  TARN_FIELDS(value)
};

namespace entry {

// The first map is logged, so that a replica's state never depends on its own configuration.
struct Found {
  ClusterMap first;
  struct Terms {
    static constexpr std::uint32_t kSinceFormat = 7;
    bool has_ledgers = false;  // So no group has steps of its own.
    TARN_FIELDS(has_ledgers)
  } terms;
  TARN_FIELDS(first, terms)
};
// An edit that is judged by the rules of format 3, and dated by a wall clock.
struct ApplyOfFormat3 {
  Change change;
  Origin origin;
  TARN_FIELDS(change, origin)
};
// Gives the call's outcome, which is a fault unless it was applied.
struct Settle {
  CallId call;
  TARN_FIELDS(call)
};
struct Dropped {
  ArrayId array{};
  TARN_FIELDS(array)
};
// Expires idle sessions and removes abandoned imports, by a wall clock.
struct SweepOfFormat3 {
  std::uint32_t now_s = 0;
  TARN_FIELDS(now_s)
};
struct StartMoves {
  std::uint64_t version = 0;
  Moves moves;
  TARN_FIELDS(version, moves)
};
struct FinishMove {
  GroupId group{};
  std::vector<NodeId> replicas;
  TARN_FIELDS(group, replicas)
};
// Its outcome is kBusy, with the array, if a claim must end first. That is not recorded.
struct Apply {
  Change change;
  std::string user;  // Empty for the operator.
  // The time by the wall clock, if what it removes or replaces is to be kept.
  struct Keeping {
    static constexpr std::uint32_t kSinceFormat = 5;
    std::uint32_t deleted_s = 0;
    TARN_FIELDS(deleted_s)
  } keeping;
  // Earlier releases' logs may have edits of coordinates, which succeeded.
  struct Rules {
    static constexpr std::uint32_t kSinceFormat = 6;
    bool are_coordinates_fixed = false;
    bool has_room_for_restores = false;  // As in Origin.
    TARN_FIELDS(are_coordinates_fixed, has_room_for_restores)
  } rules;
  TARN_FIELDS(change, user, keeping, rules)
};
// Says whether the step that claimed an array has committed. If not, this attempt never will.
struct Conclude {
  ArrayId array{};
  CallId transaction;
  bool committed = false;
  TARN_FIELDS(array, transaction, committed)
};
// Says that Directory::kTickSeconds have passed since its clock came to `from_s`.
struct Tick {
  std::uint32_t from_s = 0;
  TARN_FIELDS(from_s)
};
// Says that an hour has passed since `hour` began, and expires idle sessions that were born before
// `born_before_s`.
struct EndHour {
  std::uint64_t hour = 0;
  std::int64_t born_before_s = 0;
  TARN_FIELDS(hour, born_before_s)
};

// A leader's first entry. See numbering.hpp.
struct Begin {
  std::uint64_t salt = 0;
  std::uint64_t epoch = 0;           // Of its term. It rises when the catalog resumes after a loss.
  std::optional<ClusterMap> newest;  // In a new epoch, the newest map that any node has.
  Adoption adoption;
  KeyMark key_mark;
  struct Rules {
    static constexpr std::uint32_t kSinceFormat = 8;
    bool are_ledgers_strict = false;
    TARN_FIELDS(are_ledgers_strict)
  } rules;
  TARN_FIELDS(salt, epoch, newest, adoption, key_mark, rules)
};

// Says that a node has a map of this version. If that is ahead, the catalog has been put back.
struct Outrun {
  std::uint64_t version = 0;
  TARN_FIELDS(version)
};

// What the groups held at some moment of this epoch. See TakeStock.
struct Stock {
  std::uint64_t epoch = 0;
  std::map<ArrayId, BlockNumber> holdings;
  RangeSet dropped;  // The arrays that any of them has dropped.
  // Those of them whose blocks are kept, and the time by the wall clock.
  struct Kept {
    static constexpr std::uint32_t kSinceFormat = 6;
    std::map<ArrayId, ArrayId> heirs;
    std::uint32_t deleted_s = 0;
    TARN_FIELDS(heirs, deleted_s)
  } kept;
  TARN_FIELDS(epoch, holdings, dropped, kept)
};

// Removes those of these that are still ageing, as no program is left to use them.
struct Abandon {
  std::set<std::string> names;
  TARN_FIELDS(names)
};

// Puts arrays in doubt, as a blocks::AskDoubts required.
struct Suspect {
  std::set<blocks::Loss> losses;
  std::set<ArrayId> undecided;
  struct Terms {
    static constexpr std::uint32_t kSinceFormat = 6;
    bool changes_map = false;  // Older entries must be replayed as they were first applied.
    TARN_FIELDS(changes_map)
  } terms;
  TARN_FIELDS(losses, undecided, terms)
};

// Retires the last tier, and gives each of its groups this many children.
struct StartSplit {
  std::uint64_t version = 0;
  std::uint32_t children = 0;
  TARN_FIELDS(version, children)
};

struct FinishSplit {
  GroupId group{};
  TARN_FIELDS(group)
};

// Ends deleted arrays, whose time is up or whose room is needed.
struct Purge {
  std::set<ArrayId> arrays;
  struct Cause {
    static constexpr std::uint32_t kSinceFormat = 7;
    bool have_expired = false;
    TARN_FIELDS(have_expired)
  } cause;
  TARN_FIELDS(arrays, cause)
};

// Some of the steps that earlier releases saved. See old_steps.hpp.
struct OldSteps {
  JobRecords part;
  bool is_last = false;
  TARN_FIELDS(part, is_last)
};

}  // namespace entry

using Entry = std::variant<entry::Found, entry::ApplyOfFormat3, entry::Settle, entry::Dropped,
                           entry::SweepOfFormat3, entry::StartMoves, entry::FinishMove,
                           entry::Apply, entry::Conclude, entry::Tick, entry::EndHour, entry::Begin,
                           entry::Outrun, entry::Stock, entry::Abandon, entry::Suspect,
                           entry::StartSplit, entry::FinishSplit, entry::Purge, entry::OldSteps>;

Buffer encode_entry(const Entry& entry);
// kCorrupt if the format is unknown.
Result<Entry> decode_entry(Buffer bytes);

class State {
 public:
  const ClusterMap& map() const { return roster_.map(); }
  std::uint64_t epoch() const { return roster_.epoch(); }
  // Whether it has gone back, and not yet heard what the groups hold. No array can grow meanwhile.
  bool must_take_stock() const { return directory_.stock_epoch() < epoch(); }
  const Directory& directory() const { return directory_; }
  const Outcomes& outcomes() const { return outcomes_; }

  Outcome apply(const Entry& entry);
  std::vector<std::string> take_discards() { return directory_.take_discards(); }

  Payload save() const;
  // kCorrupt if the format is unknown.
  static Result<State> load(Buffer snapshot);

  TARN_FIELDS(roster_, directory_, outcomes_, adoption_, key_mark_)

 private:
  Outcome on(const entry::Found& found);
  Outcome on(const entry::Begin& begin);
  Outcome on(const entry::Outrun& outrun);
  Outcome on(const entry::Stock& stock);
  Outcome on(const entry::Suspect& suspect);
  Outcome on(const entry::Apply& apply);
  Outcome on(const entry::Settle& settle);
  Outcome on(const entry::Dropped& dropped);
  Outcome on(const entry::ApplyOfFormat3& apply);
  Outcome on(const entry::SweepOfFormat3& sweep);
  Outcome on(const entry::Conclude& conclude);
  Outcome on(const entry::Tick& tick);
  Outcome on(const entry::Abandon& abandon);
  Outcome on(const entry::EndHour& end);
  Outcome on(const entry::StartMoves& start);
  Outcome on(const entry::FinishMove& finish);
  Outcome on(const entry::StartSplit& start);
  Outcome on(const entry::FinishSplit& finish);
  Outcome on(const entry::Purge& purge);
  Outcome on(const entry::OldSteps& old);

  std::optional<std::uint64_t> quota_of(const std::string& user) const;
  Status make_room_for(const Edit& edit, const std::string& user);
  Status check_quota_as_format_3(const Edit& edit, const std::string& user) const;
  Outcome edit(const Create& create, const Origin& origin);
  Outcome edit(const Remove& remove, const Origin& origin);
  Outcome edit(const Rename& rename, const Origin& origin);
  Outcome edit(const ChangeMembers& change, const Origin& origin);
  Outcome edit(const Share& share, const Origin& origin);
  Outcome edit(const ChangeUser& change, const Origin& origin);
  Outcome edit(const SetAttributes& change, const Origin& origin);
  Outcome edit(const Accept& accept, const Origin& origin);
  Outcome edit(const Amend& amend, const Origin& origin);
  Outcome edit(const Reinstate& reinstate, const Origin& origin);
  Outcome edit(const Publish& publish, const Origin& origin);
  Outcome edit(const StartCopy& start, const Origin& origin);
  Outcome edit(const EndCopy& end, const Origin& origin);
  Outcome edit(const Undelete& undelete, const Origin& origin);
  Outcome edit(const SaveStep& save, const Origin& origin);
  Outcome edit(const ChangeJob& change, const Origin& origin);

  Roster roster_;
  Directory directory_;
  Outcomes outcomes_;
  Adoption adoption_;  // The last that has ended them.
  KeyMark key_mark_;
};

}  // namespace tarn::catalog
