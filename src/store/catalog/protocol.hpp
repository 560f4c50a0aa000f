// The catalog's messages, methods 400 to 499. All of them may be repeated.
//
// One with a `group` goes to that group's leader, through blocks::Router, and may also fail with
// kNotLeader or kBusy as the messages of blocks/protocol.hpp do.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/range_set.hpp"
#include "net/transport.hpp"
#include "store/catalog/absences.hpp"
#include "store/catalog/grant.hpp"
#include "store/catalog/jobs.hpp"
#include "store/catalog/premises.hpp"
#include "store/replication/host.hpp"
#include "store/storage/usage.hpp"

namespace tarn::catalog {

// To any node. Gives its cached map, which may be stale, if that is newer than `known`.
struct GetMap {
  static constexpr net::Method kMethod = 400;
  static constexpr net::Lane kLane = net::Lane::kControl;
  struct Reply {
    std::optional<ClusterMap> map;
    std::uint32_t now_s = 0;  // By the node's wall clock.
    TARN_FIELDS(map, now_s)
  };
  std::uint64_t known = 0;
  TARN_FIELDS(known)
};

// To any node. Gives the version of the map by which it grants rights, or 0 if it has not heard
// from the catalog since it started.
struct GetRightsVersion {
  static constexpr net::Method kMethod = 443;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::uint64_t;

  TARN_FIELDS()
};

// Gives the current map, linearizably.
struct ReadMap {
  static constexpr net::Method kMethod = 401;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = ClusterMap;
  static constexpr GroupId group = kCatalogGroup;
  TARN_FIELDS()
};

// Linearizable. kNotFound, or kDenied unless the caller may read the array. This and Change
// give kBusy if an array is claimed by a step whose group doesn't answer.
struct Open {
  static constexpr net::Method kMethod = 402;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = ArrayInfo;
  static constexpr GroupId group = kCatalogGroup;
  std::string name;
  TARN_FIELDS(name)
};

// Two that are equal show that no listed array and no user has changed between them, even back
// again.
struct Edition {
  NodeId leader{};
  std::int64_t leads_since = 0;
  std::uint64_t changes = 0;
  TARN_FIELDS(leader, leads_since, changes)

  bool operator==(const Edition&) const = default;
};

// The arrays that the caller may read, in parts that each take the leader a few milliseconds.
// Together they are linearizable, as of the last.
// One that is claimed by a step whose group doesn't answer comes as it was before the claim, with
// the reservation kUndecided.
struct List {
  static constexpr net::Method kMethod = 403;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  struct Place {
    std::uint64_t touches = 0;        // As in DirectoryIndex. The parts so far reflect these.
    std::optional<std::string> next;  // The first name that they lack, if any.
    Edition edition;                  // Only that leader can go on from here.
    TARN_FIELDS(touches, next, edition)
  };
  struct Reply {
    std::vector<ArrayInfo> arrays;  // They replace earlier parts' arrays of those names.
    std::vector<std::string> gone;
    bool is_first = true;  // Earlier parts count for nothing.
    bool is_last = false;
    Place place;
    TARN_FIELDS(arrays, gone, is_first, is_last, place)
  };
  static constexpr GroupId group = kCatalogGroup;
  std::string prefix;
  std::optional<Place> place;  // From the part before.
  TARN_FIELDS(prefix, place)
};

// The names of those of these arrays that exist, and that the caller may read. Linearizable.
struct NamesOf {
  static constexpr net::Method kMethod = 407;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::map<ArrayId, std::string>;
  static constexpr GroupId group = kCatalogGroup;
  std::set<ArrayId> arrays;
  bool only_with_steps = false;  // Named steps have written them, or their originals.
  TARN_FIELDS(arrays, only_with_steps)
};

// Gives whether one of the caller's named steps is to be skipped. Linearizable. kInvalid if it can
// neither be skipped nor run. This, ListJobs and the edits of ledgers give kBusy after an upgrade,
// until every group has told the catalog of its steps.
struct AskStep {
  static constexpr net::Method kMethod = 460;
  static constexpr net::Lane kLane = net::Lane::kControl;
  struct Reply {
    bool is_saved = false;
    std::uint64_t begun = 0;  // For NamedStep.
    TARN_FIELDS(is_saved, begun)
  };
  static constexpr GroupId group = kCatalogGroup;
  std::string name;
  bool will_prepare = false;  // It then waits for a Pause of kAll, as a SaveStep can't.
  std::set<ArrayId> open;     // The arrays that a C++ program has open, unless they are many.
  std::set<ArrayId> reset;    // Those that the program has overwritten whole, unread.
  TARN_FIELDS(name, will_prepare, open, reset)
};

// The caller's jobs, or for the operator everybody's. Linearizable.
struct ListJobs {
  static constexpr net::Method kMethod = 461;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  using Reply = JobRecords;
  static constexpr GroupId group = kCatalogGroup;
  TARN_FIELDS()
};

// Makes later changes to the lengths and attributes of these arrays wait, until it is sent again
// with no arrays, or for kLongest. It leaves out arrays that the caller may not read. A new leader
// knows nothing of it, so it can give a program its turn, but no promise may rest on it.
struct Pause {
  static constexpr net::Method kMethod = 408;
  static constexpr net::Lane kLane = net::Lane::kControl;
  static constexpr Duration kLongest = std::chrono::seconds(3);
  // One that is kept is of an array's owner or the operator. Sent again, it keeps its place for
  // another kLongest. That holds no change back for longer, but others ask before they send theirs.
  // The operator's kAll needs no arrays, and holds back every edit but those of members.
  enum class Kind : std::uint8_t { kBrief, kKept, kQuestion, kAll };
  struct Reply {
    bool is_behind = false;  // One that is kept on any of the arrays is older than the token's.
    TARN_FIELDS(is_behind)
  };
  static constexpr GroupId group = kCatalogGroup;
  std::uint64_t token = 0;  // Drawn by the caller, and not 0 unless this is a question.
  std::set<ArrayId> arrays;
  Kind kind = Kind::kBrief;
  TARN_FIELDS(token, arrays, kind)
};

struct Create {
  ArrayInfo array;
  TARN_FIELDS(array)
};

// Only an array's owner, or the operator, may remove, rename or share it.
struct Remove {
  std::string name;
  struct Manner {
    static constexpr std::uint32_t kSinceFormat = 5;
    // It is not kept for an Undelete, nor is any that this user removed under the name before.
    bool is_final = false;
    TARN_FIELDS(is_final)
  } manner;
  TARN_FIELDS(name, manner)
};

struct Rename {
  std::string from;
  std::string to;
  TARN_FIELDS(from, to)
};

// Adds nodes, starts to drain one, or both at once. Only the operator may.
struct ChangeMembers {
  std::optional<Member> add;
  std::optional<NodeId> drain;
  // Further nodes to add with `add`, in order of ID.
  struct More {
    static constexpr std::uint32_t kSinceFormat = 5;
    std::vector<Member> members;
    TARN_FIELDS(members)
  } more;
  // Further nodes to drain with `drain`.
  struct MoreDrained {
    static constexpr std::uint32_t kSinceFormat = 6;
    std::set<NodeId> nodes;
    TARN_FIELDS(nodes)
  } more_drained;
  // Set by the catalog's leader, for ClusterMap::arrivals.
  struct Arrival {
    static constexpr std::uint32_t kSinceFormat = 6;
    std::uint64_t token = 0;
    TARN_FIELDS(token)
  } arrival;
  TARN_FIELDS(add, drain, more, more_drained, arrival)

  std::set<NodeId> drained() const {
    std::set<NodeId> all = more_drained.nodes;
    if (drain) all.insert(*drain);
    return all;
  }

  std::vector<Member> added() const {
    std::vector<Member> all = more.members;
    if (add) all.insert(all.begin(), *add);
    return all;
  }
};

// Sets the right of one user, or of kEverybody.
struct Share {
  std::string name;
  std::string user;
  Right right = Right::none;
  struct Reach {
    static constexpr std::uint32_t kSinceFormat = 8;
    std::set<std::string> more_users;
    // The name stands for the caller's own arrays that start with it, also for the operator.
    bool is_prefix = false;
    TARN_FIELDS(more_users, is_prefix)
  } reach;
  TARN_FIELDS(name, user, right, reach)

  std::set<std::string> users() const {
    std::set<std::string> all = reach.more_users;
    all.insert(user);
    return all;
  }
};

// Only the operator may. A new key replaces the user's last, or makes a new user.
struct ChangeUser {
  enum class Kind : std::uint8_t { kIssueKey, kRevokeKey, kSetQuota, kSetClass };
  Kind kind = Kind::kIssueKey;
  std::string user;
  std::optional<std::uint64_t> quota_bytes;  // For kSetQuota.
  GrantedClass granted;                      // For kSetClass.
  TARN_FIELDS(kind, user, quota_bytes, granted)
};

// Only in logs of format 3. Gives an array a new length and reservation, if it still has the ID,
// the length and the reserved step that come first here.
struct Extend {
  ArrayId array{};
  Index length = 0;
  std::string step;
  Index new_length = 0;
  Reservation reservation;
  TARN_FIELDS(array, length, step, new_length, reservation)

  Index end() const { return std::max(new_length, reservation.end); }
};

// Only an array's owner, or the operator, may. kConflict unless each attribute in `expected` has
// that value, where an absent one is empty.
struct SetAttributes {
  std::string name;
  std::map<std::string, std::optional<std::string>> changes;  // None removes one.
  std::map<std::string, std::string> expected;
  std::optional<Extend> extend;  // It happens along with the changes, or neither does.
  TARN_FIELDS(name, changes, expected, extend)
};

// A named step of the caller's, and its attempt to commit.
struct Decider {
  std::string step;
  CallId transaction;
  TARN_FIELDS(step, transaction)
};

// Changes the attributes of an array, whatever its name is by now, and removes coordinates that
// nothing has any longer. Only its owner, or the operator, may. kConflict unless it still has
// `length` and `expected`. kNoSpace if `new_length` would pass its owner's quota.
//
// With a decider, this *claims* the array: the changes and the new length take effect if and when
// that step commits, and nothing can refuse them. Without one, the length is only checked.
struct Amend {
  // What the decider has read. kConflict unless they all exist, and none goes while the claim
  // lasts.
  struct Inputs {
    static constexpr std::uint32_t kSinceFormat = 6;
    std::set<ArrayId> arrays;
    TARN_FIELDS(arrays)
  };
  ArrayId array{};
  Index length = 0;
  Index new_length = 0;
  std::map<std::string, std::optional<std::string>> changes;
  std::map<std::string, std::string> expected;
  std::optional<Decider> decider;
  std::uint64_t pause = 0;  // The token of the caller's own Pause. It waits only for older ones.
  Index cleared = 0;  // The end of the reservation that the caller has zeroed, if there is one.
  Inputs inputs;
  struct Foreign {
    static constexpr std::uint32_t kSinceFormat = 8;
    bool has_steps = false;  // Named steps wrote the new values before they were exported.
    TARN_FIELDS(has_steps)
  } foreign;
  TARN_FIELDS(array, length, new_length, changes, expected, decider, pause, cleared, inputs,
              foreign)
};

// Gives pending arrays their names, all or none. Arrays that had the names are removed, and whoever
// could use one can use its successor. Only its owner, or the operator, may replace an array.
struct Publish {
  // kConflict unless the names belong to just these arrays, or kExists if there are none here.
  struct Replacing {
    static constexpr std::uint32_t kSinceFormat = 5;
    std::map<ArrayId, Index> lengths;
    TARN_FIELDS(lengths)
  };
  struct Terms {
    static constexpr std::uint32_t kSinceFormat = 6;
    Premises premises;  // kConflict unless they hold.
    // A successor goes to the old array's owner, whatever their quota. Format 5 gave them a share.
    bool keeps_owners = false;
    std::map<ArrayId, RangeSet> old_successors;  // Only release 0.5.0 set these two.
    bool unused_flag = false;
    TARN_FIELDS(premises, keeps_owners, old_successors, unused_flag)
  };
  std::vector<Rename> renames;
  Replacing replacing;
  Terms terms;
  NamedStep step;  // If it has a name, it is saved too, with the faults of SaveStep.
  // The new names of those that named steps wrote before they were exported.
  struct Foreign {
    static constexpr std::uint32_t kSinceFormat = 8;
    std::set<std::string> names;
    TARN_FIELDS(names)
  } foreign;
  TARN_FIELDS(renames, replacing, terms, step, foreign)
};

// Decides a named step whose writes the groups have prepared, under the ID of this edit's call.
// kExists: it is saved already. kInvalid, as for AskStep. kRuledOut. kNotFound: an array is gone.
struct SaveStep {
  NamedStep step;
  TARN_FIELDS(step)
};

// Forgets or accepts one of the caller's jobs. kNotFound.
struct ChangeJob {
  enum class Kind : std::uint8_t {
    kForget,
    kAccept,
    kSettle,   // The subject is a step. kExists if it is saved. Otherwise no try that has begun is.
    kResume,   // The subject is an array, which named steps may write again after a loss.
    kRelease,  // The subject is an array, without which the caller's steps may be skipped.
  };
  Kind kind = Kind::kForget;
  std::string subject;
  bool is_prefix = false;   // Of the names of jobs.
  std::uint64_t token = 0;  // Drawn by the caller, for kSettle.
  struct Terms {
    static constexpr std::uint32_t kSinceFormat = 8;
    std::optional<std::string> user;  // Whose job it is. Only the operator may name another.
    bool only_own_changes = false;    // A kAccept covers just those that the caller made.
    Cleared cleared;                  // By the caller.
    TARN_FIELDS(user, only_own_changes, cleared)
  } terms;
  TARN_FIELDS(kind, subject, is_prefix, token, terms)
};

// Ends the doubt about an array and its coordinates. Only its owner, or the operator, may.
// kConflict unless the name still has this array, and that this mark. The groups hear of it soon,
// or by the end of a SpreadDoubts.
struct Accept {
  std::string name;
  ArrayId array{};
  std::uint64_t mark = 0;
  bool drops_coordinates = false;
  TARN_FIELDS(name, array, mark, drops_coordinates)
};

// Ends a restore: gives the operator's pending arrays their names, owners and shares, all or none.
// Only the operator may. kExists if a name is taken. It looks at no quota.
struct Reinstate {
  struct Array {
    std::string pending;
    std::string name;
    std::string owner;
    Shares shares;
    std::string coordinates;  // The name of their array, or empty.
    std::vector<std::string> unused;
    bool is_tag = false;  // The groups have frozen it.
    TARN_FIELDS(pending, name, owner, shares, coordinates, unused, is_tag)
  };
  std::vector<Array> arrays;
  // One entry of the log can't hold the largest restore.
  struct Parts {
    static constexpr std::uint32_t kSinceFormat = 6;
    bool only_notes = false;            // `arrays` are only noted, for as long as they are pending.
    RangeSet noted;                     // The IDs of those that earlier edits have noted.
    std::map<std::string, User> users;  // Those that the cluster lacks are added, with no key.
    TARN_FIELDS(only_notes, noted, users)
  } parts;
  // They are noted too, for as long as `keeper` is pending.
  struct WithJobs {
    static constexpr std::uint32_t kSinceFormat = 7;
    ArrayId keeper{};
    RestoredJobs part;
    TARN_FIELDS(keeper, part)
  } jobs;
  TARN_FIELDS(arrays, parts, jobs)
};

// Release 0.3.0 allowed an @ in any name. The catalog's leader sets this in each edit that it logs.
struct OldNames {
  static constexpr std::uint32_t kSinceFormat = 6;
  bool are_known = false;
  TARN_FIELDS(are_known)
};

// Makes a hidden *draft* of each array that `from` selects (selection.hpp), for the caller to fill
// by cloning. The caller must be able to read them, and owns the drafts. kNotFound, kExists,
// kNoSpace. Drafts that no EndCopy follows are removed after a minute or two.
struct StartCopy {
  std::string from;
  std::optional<std::string> to;   // Either this,
  std::optional<std::string> tag;  // or what follows the @ of tags.
  std::uint64_t token = 0;         // Drawn by the caller.
  OldNames old_names;
  TARN_FIELDS(from, to, tag, token, old_names)
};

// Gives all the drafts their names, or else removes them.
struct EndCopy {
  std::uint64_t token = 0;
  bool publishes = false;
  TARN_FIELDS(token, publishes)
};

// Brings back, all or none, the last array that was deleted under each name that `from` selects.
// kNotFound, kExists, kNoSpace.
struct Undelete {
  std::string from;
  std::optional<std::string> to;
  OldNames old_names;
  // Set by the catalog's leader. Earlier logs took an owner's last array that the caller removed.
  struct Choice {
    static constexpr std::uint32_t kSinceFormat = 8;
    bool is_owners_last = false;
    TARN_FIELDS(is_owners_last)
  } choice;
  TARN_FIELDS(from, to, old_names, choice)
};

using Edit =
    std::variant<Create, Remove, Rename, ChangeMembers, Share, ChangeUser, SetAttributes, Amend,
                 Publish, Accept, Reinstate, StartCopy, EndCopy, Undelete, SaveStep, ChangeJob>;

// What became of an edit. It is final, and a duplicate gets the same.
struct Outcome {
  Status status;
  ArrayId array{};    // The one created, removed or renamed, or shared no more than before.
  std::string owner;  // Of the one created.
  TARN_FIELDS(status, array, owner)
};

// Applied exactly once. `oldest` and kExpired are as in blocks/protocol.hpp. The reply to a Share
// or a ChangeUser comes once every node that answers has heard of it.
struct Change {
  static constexpr net::Method kMethod = 404;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Outcome;
  static constexpr GroupId group = kCatalogGroup;
  CallId call;
  std::uint64_t oldest = 0;
  Edit edit;
  struct Author {
    static constexpr std::uint32_t kSinceFormat = 8;
    std::uint64_t drawn = 0;  // The same in all of one program's edits.
    TARN_FIELDS(drawn)
  } author;
  TARN_FIELDS(call, oldest, edit, author)
};

// Gives whether a Change was applied. If it was not, it never will be. kExpired.
struct Settle {
  static constexpr net::Method kMethod = 405;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = bool;
  static constexpr GroupId group = kCatalogGroup;
  CallId call;
  TARN_FIELDS(call)
};

// Says that the commit behind the caller's claim on an array has failed, so that nobody need wait
// for it. The claim still ends only as that transaction's group says.
struct WithdrawClaim {
  static constexpr net::Method kMethod = 453;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  static constexpr GroupId group = kCatalogGroup;
  ArrayId array{};
  CallId transaction;
  TARN_FIELDS(array, transaction)
};

// Succeeds once every group has dropped those of the arrays that are removed. kBusy, naming the
// silent nodes, if some group could not do so within a few seconds.
struct FinishRemoval {
  static constexpr net::Method kMethod = 406;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  static constexpr GroupId group = kCatalogGroup;
  std::vector<ArrayId> arrays;
  TARN_FIELDS(arrays)
};

// From the operator, after a loss. The catalog compares its arrays with the blocks that the groups
// hold. It drops those of arrays that it doesn't know, reserves those beyond an array's length, and
// removes the arrays that some group has dropped.
// kBusy if some group doesn't answer within a few seconds.
struct TakeStock {
  static constexpr net::Method kMethod = 430;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  static constexpr GroupId group = kCatalogGroup;
  TARN_FIELDS()
};

// Succeeds once every group refuses just the arrays that are in doubt. kBusy as for FinishRemoval.
struct SpreadDoubts {
  static constexpr net::Method kMethod = 441;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  static constexpr GroupId group = kCatalogGroup;

  TARN_FIELDS()
};

// The names and owners of the arrays in doubt that the caller may read, but for the library's own.
// Linearizable.
struct ListDoubted {
  static constexpr net::Method kMethod = 442;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  using Reply = std::map<std::string, std::string>;
  static constexpr GroupId group = kCatalogGroup;

  TARN_FIELDS()
};

struct Draft {
  ArrayId array{};
  blocks::Original original;
  std::string name;  // That it is to have.
  LayoutSpec layout;
  TARN_FIELDS(array, original, name, layout)
};

// A copy that has started and not ended.
struct Copying {
  std::string from;
  std::vector<Draft> drafts;
  // What `from` selects, or the length or attributes of some of that, may have changed since.
  bool is_outdated = false;
  TARN_FIELDS(from, drafts, is_outdated)
};

// Linearizable. kConflict if the caller has no such copy.
struct ReadCopy {
  static constexpr net::Method kMethod = 450;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  using Reply = Copying;
  static constexpr GroupId group = kCatalogGroup;
  std::uint64_t token = 0;
  TARN_FIELDS(token)
};

// The deleted arrays that the caller could bring back, under their former names, the oldest first.
// Linearizable.
struct ListDeleted {
  static constexpr net::Method kMethod = 451;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  using Reply = std::vector<ArrayInfo>;
  static constexpr GroupId group = kCatalogGroup;
  std::string prefix;
  TARN_FIELDS(prefix)
};

// What room is wanted for. Each counts more disks as short than the one before, but for kQuota,
// which is about no disk.
enum class RoomFor : std::uint8_t { kUpkeep, kWrite, kWorker, kQuota };

// Says that a disk had no room. If some node bears that out, lower classes' workers give way, or
// else deleted arrays: see purger.hpp. Gives whether room is being made, and it is worth trying
// again soon.
struct MakeRoom {
  static constexpr net::Method kMethod = 452;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = bool;
  static constexpr GroupId group = kCatalogGroup;

  RoomFor need = RoomFor::kWrite;
  ProgramClass program_class = ProgramClass::kNormal;
  TARN_FIELDS(need, program_class)
};

// In bytes, as quotas count them.
struct Use {
  std::uint64_t arrays = 0;
  std::uint64_t unfinished = 0;  // Those of them that have no name yet.
  std::uint64_t deleted = 0;
  TARN_FIELDS(arrays, unfinished, deleted)
};

// Gives the caller's, or for the operator everybody's. Linearizable.
struct ListUse {
  static constexpr net::Method kMethod = 458;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::map<std::string, Use>;
  static constexpr GroupId group = kCatalogGroup;
  TARN_FIELDS()
};

// The rest are between nodes only.

// What a node has to offer. Either part is 0 if it is not known.
struct Capacity {
  std::uint64_t disk_bytes = 0;
  std::uint32_t threads = 0;
  TARN_FIELDS(disk_bytes, threads)
  bool operator==(const Capacity&) const = default;
};

struct ProbeReply {
  std::uint64_t version = 0;  // Of the node's cached map.
  // A node whose log can't be written, or whose disk hangs, counts as silent.
  bool can_write = true;
  bool is_full = false;
  // The groups that it leads whose members are not those of that map, though they aren't moving,
  // and the replicas that each should be moved to.
  std::map<GroupId, std::vector<NodeId>> astray;
  // The groups that it leads which that map has wrong, as one of the two has gone back to before a
  // split, and the children that each really has.
  std::map<GroupId, GroupRange> misjudged;
  Capacity capacity;
  bool needs_room = false;           // Its disk is nearly full.
  std::uint64_t logged_version = 0;  // Of the newest map that it has ever had.
  std::optional<Absences> absences;  // The last that it heard of, if the probe had none.
  storage::Usage usage;
  TARN_FIELDS(version, can_write, is_full, astray, misjudged, capacity, needs_room, logged_version,
              absences, usage)
};

// From the catalog's leader to every node, to see that it is there and to give it a newer map.
struct Probe {
  static constexpr net::Method kMethod = 410;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = ProbeReply;
  Buffer map;  // An encoded ClusterMap, or empty.
  replication::FoundingId founding{};
  RangeSet next_ids;  // Those of the arrays that the leader will create next.
  std::uint64_t era = 0;
  std::uint64_t version = 0;         // Of the leader's map.
  std::optional<Absences> absences;  // None in a leader's first round.
  TARN_FIELDS(map, founding, next_ids, era, version, absences)
};

// Linearizable. It gives the arrays' grants in order, and the map if that is newer than `known`.
struct ReadGrants {
  static constexpr net::Method kMethod = 419;
  static constexpr net::Lane kLane = net::Lane::kControl;
  struct Reply {
    std::uint64_t version = 0;  // Of the map, when the grants were read.
    std::optional<ClusterMap> map;
    std::vector<Grant> grants;
    RangeSet own_ids;  // Of all the arrays that it has created, or will next.
    replication::FoundingId founding{};
    TARN_FIELDS(version, map, grants, own_ids, founding)
  };
  static constexpr GroupId group = kCatalogGroup;
  std::uint64_t known = 0;
  std::vector<ArrayId> arrays;
  TARN_FIELDS(known, arrays)
};

// Linearizable. Gives the lengths of those of the arrays that exist.
struct ReadLengths {
  static constexpr net::Method kMethod = 431;
  static constexpr net::Lane kLane = net::Lane::kControl;
  struct Axis {
    Index length = 0;
    Index block = 1;
    LayoutSpec reserved;  // With the length that the array's quota has been charged for.
    ElementType type{};
    TARN_FIELDS(length, block, reserved, type)
  };
  // A claim, whose step may have committed.
  struct Growth {
    Index length = 0;
    Decider decider;
    std::string user;
    TARN_FIELDS(length, decider, user)
  };
  struct Array {
    Axis settled;
    std::optional<Growth> growth;
    TARN_FIELDS(settled, growth)
  };
  struct Reply {
    std::uint64_t era = 0;  // The leader's.
    std::map<ArrayId, Array> arrays;
    TARN_FIELDS(era, arrays)
  };
  static constexpr GroupId group = kCatalogGroup;
  std::set<ArrayId> arrays;
  TARN_FIELDS(arrays)
};

// Takes the group one step towards the replicas that the receiver's map wants for it, and gives
// whether it has them. kBusy unless that map wants `replicas`, and each of them has a map of
// `version` or newer; and while the step must wait for a replica to catch up.
struct Reshape {
  static constexpr net::Method kMethod = 411;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = bool;
  GroupId group{};
  std::uint64_t version = 0;
  std::vector<NodeId> replicas;
  TARN_FIELDS(group, version, replicas)
};

// Succeeds if the receiver's map is of `version` or newer and, unless `index` is 0, its replica
// has applied and saved `index` and, if it `needs_blobs`, holds every blob that it should.
struct CheckReplica {
  static constexpr net::Method kMethod = 412;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  GroupId group{};
  std::uint64_t version = 0;
  LogIndex index = 0;
  bool needs_blobs = true;
  TARN_FIELDS(group, version, index, needs_blobs)
};

// Gives whether the group has retired, linearizably.
struct HasSplit {
  static constexpr net::Method kMethod = 417;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = bool;
  GroupId group{};
  TARN_FIELDS(group)
};

// Gives whether the group has committed to going on without `node`, linearizably.
struct HasLeft {
  static constexpr net::Method kMethod = 418;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = bool;
  GroupId group{};
  NodeId node{};
  TARN_FIELDS(group, node)
};

}  // namespace tarn::catalog
