// The messages between clients and data groups. docs/internals/commit-protocol.md says how they
// combine. blocks/router.hpp finds leaders and retries, for clients and nodes alike.
//
// Every message but Poll, Read and Renew goes to its group's leader, and all may be sent again
// safely. Besides the faults listed with it, any may fail with:
//   kNotLeader    Ask another replica; leader_in() may say which. The request may have reached the
//                 log all the same, if the node led when it arrived.
//   kBusy         Too many requests are waiting. Send it again after a pause.
//   kNoSpace      The disks of most voters are full. Another copy of it may have reached the log.
//   kInvalid      It is malformed.
//   kDenied       Its user may not send it (server/gate.hpp), or its handle is of a lost history.
//   kNoMajority   The node can't reach the catalog to find that out. Ask another replica.
//   kSplit        It names blocks, or locks that it held then, and the group has retired. No copy
//                 of it has written anything, or will. See split.hpp.
// and any that carries `oldest` with:
//   kExpired      The call is below its session's `oldest`, or the group does not know the session
//                 and may have forgotten it. It will never be applied now, but an earlier copy may
//                 have been. A client that starts a new session every hour never meets this.
//
// `oldest` is the lowest sequence number, in the call's own session, whose outcome the client may
// still ask for. It must not pass a transaction or lock that is in use, nor ever a call whose
// outcome was unknown. Records pile up behind a long transaction or lock, so element writes are
// best given a session of their own.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/program_class.hpp"
#include "net/transport.hpp"
#include "store/blocks/records.hpp"
#include "store/replication/host.hpp"

namespace tarn::blocks {

inline constexpr Duration kRenewInterval = std::chrono::milliseconds(500);
inline constexpr std::size_t kMaxNameBytes = 1024;
inline constexpr std::size_t kMaxNamedArrays = 1 << 16;  // Written by one named transaction.
inline constexpr std::size_t kMaxOwnObserved = 16;
// The most that one message's `writes` may come to, encoded. Beyond it the fault is kLimit. A block
// whose patch is larger is sent as several patches, or as a blob.
inline constexpr std::size_t kMaxWritesBytes = std::size_t{4} << 20;
// A reply to Read stops at the block that takes it past this size.
inline constexpr std::size_t kReadReplyBytes = std::size_t{8} << 20;

// Makes a kNotLeader fault, and finds the leader that one suggests.
Status not_leader(GroupId group, std::optional<NodeId> leader);
std::optional<NodeId> leader_in(const Status& not_leader);

// Gives the value before the operation (0 for kWrite). Waits, however long, for whatever lock or
// prepared transaction is in its way. A read needs no `call`. A write's call.group is `group`.
// kNotFound: the array was dropped. kConflict: Settle has ruled this call out. kCorrupt, kIo: no
// replica can read the block, though another copy of a write may yet be applied.
struct Element {
  static constexpr net::Method kMethod = 300;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Bits;
  GroupId group{};
  CallId call;
  std::uint64_t oldest = 0;
  ElementOp op;
  TARN_FIELDS(group, call, oldest, op)
};

// Some arrays in one group, at a moment when no prepared transaction writes them.
struct Observation {
  // The last entry that changed any of them, or 0. That index is readable for a few seconds, and
  // then for as long as it is renewed.
  LogIndex changed = 0;
  LogIndex changed_by_others = 0;  // The same, but for blocks that an `own` call changed last.
  LogIndex applied = 0;            // The group's last entry of any kind.
  TARN_FIELDS(changed, changed_by_others, applied)
};

// Observations that reach a node together share their ReadIndex messages.
// kNotFound: an array was dropped.
struct Observe {
  static constexpr net::Method kMethod = 301;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Observation;
  GroupId group{};
  std::vector<ArrayId> arrays;
  std::vector<CallId> own;            // At most kMaxOwnObserved.
  std::vector<std::int64_t> lengths;  // Of `arrays`, as in HandleLengths. Those left out are 0.
  TARN_FIELDS(group, arrays, own, lengths)
};

// What a caught-up replica says in answer to a Poll.
struct Standing {
  GroupId group{};
  std::uint64_t term = 0;
  // Only from one that believes that it leads. The observation is as good as Observe's if a
  // majority of `members` give this term in the same poll, and may otherwise be stale.
  replication::Membership members;
  std::optional<Observation> observation;
  TARN_FIELDS(group, term, members, observation)
};

// To nodes. Each answers for those of `groups` that it can, and asks no other node.
struct Poll {
  static constexpr net::Method kMethod = 317;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::vector<Standing>;
  RangeSet groups;
  std::vector<ArrayId> arrays;
  std::vector<CallId> own;            // At most kMaxOwnObserved.
  std::vector<std::int64_t> lengths;  // As in Observe.
  TARN_FIELDS(groups, arrays, own, lengths)
};

// To any replica. Gives a prefix of `wanted`, at least one block, as of an index that Observe gave
// for this array. kNotLeader: this replica has not caught up, or has not reached `at` after a short
// wait. kSnapshotLost: it has collected a version. kCorrupt, kIo: it can't read a blob. After any
// of those, another replica may do better. kNotFound: the array was dropped.
struct Read {
  static constexpr net::Method kMethod = 302;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  using Reply = std::vector<BlockContents>;
  GroupId group{};
  LogIndex at = 0;
  ArrayId array{};
  std::vector<BlockWanted> wanted;
  bool for_backup = false;  // It can then read the Remains of a dropped array.
  TARN_FIELDS(group, at, array, wanted, for_backup)
};

// That `blocks` have not changed after index `since`, except by the `own` transactions.
struct Claim {
  LogIndex since = 0;
  BlockSets blocks;
  std::vector<CallId> own;
  TARN_FIELDS(since, blocks, own)
};

// Succeeds if the claim holds at a moment when no prepared transaction writes its blocks.
// kConflict: it does not. kNotFound: an array was dropped.
struct Validate {
  static constexpr net::Method kMethod = 303;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  GroupId group{};
  Claim claim;
  // It also succeeds if the replica knows that only these have changed the claim's arrays.
  std::vector<std::uint64_t> own_sessions;
  TARN_FIELDS(group, claim, own_sessions)
};

// Logs one batch of a transaction's writes, whose blobs are its own and durable. The first batch to
// arrive under a number stands, so each of a group's writers counts from its own multiple of
// kBatchesPerWriter. They take effect in that order, with the writes in Prepare after writer 0's.
// kConflict: the transaction was aborted. kExpired.
struct Stage {
  static constexpr net::Method kMethod = 304;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  static constexpr std::uint32_t kBatchesPerWriter = 1 << 24;
  using Reply = Nothing;
  GroupId group{};
  CallId transaction;
  std::uint32_t batch = 0;
  std::vector<ArrayWrites> writes;
  TARN_FIELDS(group, transaction, batch, writes)
};

// One group's part of a transaction.
struct Part {
  CallId transaction;
  std::uint64_t oldest = 0;
  Claim reads;  // The blocks that it depends on. Writing a block implies no such claim.
  std::vector<ArrayWrites> writes;
  std::uint32_t logged_batches = 0;  // So many must have been staged, with no gap in a writer's.
  std::optional<CallId> locks;       // The caller's own, which don't stand in its way.
  // The array that it has claimed from the catalog, and may write beyond its length.
  struct Extension {
    static constexpr std::uint32_t kSinceFormat = 4;
    ArrayId array{};
    TARN_FIELDS(array)
  } extension;
  struct HandlesWritten {
    static constexpr std::uint32_t kSinceFormat = 4;
    HandleLengths lengths;
    TARN_FIELDS(lengths)
  } handles;
  // The transaction's name, if the group is to keep a receipt for it.
  struct Receipt {
    static constexpr std::uint32_t kSinceFormat = 4;
    std::string name;
    TARN_FIELDS(name)
  } receipt;
  // For a named step that saves new arrays, and so is decided by an edit of the catalog.
  struct Publication {
    static constexpr std::uint32_t kSinceFormat = 6;
    std::vector<ArrayId> arrays;  // They are held as if written, and so get the receipt.
    std::optional<NameHolder>
        holder;  // In the name's recording group, which keeps the name for it.
    TARN_FIELDS(arrays, holder)
  } publication;
  // All that the transaction uses in any group. One may be dropped while it waits in this one.
  struct Used {
    static constexpr std::uint32_t kSinceFormat = 6;
    std::set<ArrayId> arrays;
    TARN_FIELDS(arrays)
  } used;
  TARN_FIELDS(transaction, oldest, reads, writes, logged_batches, locks, extension, handles,
              receipt, publication, used)
};

inline bool names_blocks(const Part& part) {
  return !part.reads.blocks.empty() || !part.writes.empty() || part.logged_batches > 0 ||
         !part.publication.arrays.empty();
}

// On success the group holds the blocks until the transaction is resolved.
// kConflict: the claim fails, a batch is missing, or the transaction was aborted. kNotFound: an
// array was dropped. kExists: an array that it writes has a receipt of its name. After any of
// those, the group has aborted its part.
// kGaveWay: what is in the way might be waiting for this transaction. Nothing was recorded.
// kBusy: something else stayed in the way for a few hundred milliseconds. Nothing was recorded, so
// it may be sent again; but don't retry for long unless you hold locks.
struct Prepare {
  static constexpr net::Method kMethod = 305;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  GroupId group{};
  Part part;
  TARN_FIELDS(group, part)
};

// To transaction.group. Gives whether the decision that stands is to commit, and resolves that
// group's own part in the same entry. Ask to commit only once every group has prepared.
// `others` are the other groups that prepared: if no Forget comes within seconds, the recording
// group resolves them itself. Names are private to each user.
// These faults, given only when `commit` is set, mean that the decision is to abort:
// kExists: `name` was applied before, and has not lapsed. kRuledOut: Settle has denied `name` since
// this try began.
struct Decide {
  static constexpr net::Method kMethod = 306;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = bool;
  GroupId group{};
  CallId transaction;
  std::uint64_t oldest = 0;
  bool commit = false;
  std::string name;  // Or empty.
  std::vector<GroupId> others;
  Written wrote;  // With a name: the transaction's arrays, in all groups.
  Try attempt;
  TARN_FIELDS(group, transaction, oldest, commit, name, others, wrote, attempt)
};

// Prepares, decides and resolves in one entry, for a transaction that touches only
// transaction.group. It has the faults of Prepare and Decide. All are final but kBusy, after which
// a delayed copy may still commit: either send it again, or Decide to abort and heed the answer.
struct CommitAlone {
  static constexpr net::Method kMethod = 307;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  GroupId group{};
  Part part;
  std::string name;  // Or empty.
  Written wrote;     // With a name.
  Try attempt;
  TARN_FIELDS(group, part, name, wrote, attempt)
};

// Applies or drops a transaction's writes, and lets its unused blobs be deleted. It can't be staged
// or prepared here afterwards. `commit` is the recorded decision; a caller that has never asked to
// commit, and never will, may abort without recording one.
// kConflict: it is to commit, and the group has gone back to before it prepared. Or it is to
// abort, and the group has applied it.
struct Resolve {
  static constexpr net::Method kMethod = 308;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  GroupId group{};
  CallId transaction;
  bool commit = false;
  TARN_FIELDS(group, transaction, commit)
};

// Tells transaction.group that all the `others` of a commit have resolved it.
struct Forget {
  static constexpr net::Method kMethod = 309;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  GroupId group{};
  CallId transaction;
  TARN_FIELDS(group, transaction)
};

// Takes the arrays in the order of their IDs, waiting for each however long, and keeping those that
// it has. One `id` may lock more arrays later. To be free of deadlock, every caller must first lock
// an array in the same group, whichever part of the array it needs.
// Renew `id` while it waits, too.
// kConflict: `id` was unlocked, perhaps because its lease lapsed. kNotFound: an array was dropped.
struct Lock {
  static constexpr net::Method kMethod = 310;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  GroupId group{};
  CallId id;
  std::uint64_t oldest = 0;
  std::vector<ArrayId> arrays;
  TARN_FIELDS(group, id, oldest, arrays)
};

// A lock whose ID has this group is brief: a leader lets it go after ServiceOptions::hold_limit,
// whether it is renewed or not. A user who may only read an array can take no other kind.
inline constexpr GroupId kBriefLock = kCatalogGroup;

// Says that a writer is on its way to this array's gate, so the leader grants no brief lock on the
// array for a moment. Gives the brief lock that holds it now.
struct ExpectWriter {
  static constexpr net::Method kMethod = 318;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::optional<CallId>;
  GroupId group{};
  ArrayId array{};
  std::vector<CallId> excepted;  // They hold others of its arrays, so it waits for them.
  TARN_FIELDS(group, array, excepted)
};

// Releases all that `id` holds or waits for in this group, for good.
struct Unlock {
  static constexpr net::Method kMethod = 311;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  GroupId group{};
  CallId id;
  TARN_FIELDS(group, id)
};

// To the recording group. Gives whether the call named `name`, or if that is empty `call`, was
// applied. If it was not, no try that has begun will be. kExpired: the record is no longer kept.
struct Settle {
  static constexpr net::Method kMethod = 312;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = bool;
  GroupId group{};
  CallId call;
  std::string name;
  TARN_FIELDS(group, call, name)
};

// Gives how this name has been used, and changes nothing. kBusy: a Publication is prepared for it.
struct WasApplied {
  static constexpr net::Method kMethod = 313;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = NameRecord;
  GroupId group{};
  std::string name;
  std::string user;  // Whose name it is, if a node asks.
  TARN_FIELDS(group, name, user)
};

// From a node. Deletes an array's blocks for good. Whatever names it afterwards fails with
// kNotFound.
struct DropArray {
  static constexpr net::Method kMethod = 314;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  GroupId group{};
  ArrayId array{};
  // A new array that takes the blocks instead, with the writes to them that are prepared.
  struct Heir {
    static constexpr std::uint32_t kSinceFormat = 5;
    std::optional<ArrayId> array;
    TARN_FIELDS(array)
  } heir;
  Succession succession;
  TARN_FIELDS(group, array, heir, succession)
};

struct SnapshotLease {
  RangeSet arrays;
  std::map<GroupId, LogIndex> index;  // A node ignores the groups that it doesn't hold.
  std::uint64_t number = 0;           // Tells it from the holder's others.
  TARN_FIELDS(arrays, index, number)
};

// To nodes, every kRenewInterval. Name a snapshot or a lock to every replica of its groups, and a
// transaction, from its beginning, to every replica of any group that it may write or prepare.
// A call that is not named for a few seconds lapses. `snapshots` replace those that the holder
// named before, and last for minutes, so let go of the last with a message that names none.
// kSnapshotLost: some snapshots have been taken away or refused, though all else is renewed.
struct Renew {
  static constexpr net::Method kMethod = 315;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  std::vector<SnapshotLease> snapshots;
  std::vector<CallId> calls;   // Locks and transactions.
  std::uint64_t holder = 0;    // Drawn at random by each client.
  std::uint64_t sequence = 0;  // Snapshots are ignored if it is below one that has been heard.
  ProgramClass program_class = ProgramClass::kNormal;  // See FreeSpace.
  // Each list of snapshots that a holder names has a new number. A node that has answered one may
  // be sent only that, as `is_repeat`, and says kNotFound if it has forgotten the list.
  std::uint64_t list = 0;
  bool is_repeat = false;
  bool is_backup = false;  // See FreeSpace.
  TARN_FIELDS(snapshots, calls, holder, sequence, program_class, list, is_repeat, is_backup)
};

// How many more elements the patches of each of a node's replicas should take. It is only advice: a
// writer that has more saves whole blocks, and so can't outrun the folding.
struct GetPatchRoom {
  static constexpr net::Method kMethod = 339;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::map<GroupId, std::uint64_t>;
  TARN_FIELDS()
};

// From a leader to its followers: whether that node's own lease on the call still holds.
struct IsRenewed {
  static constexpr net::Method kMethod = 319;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = bool;
  CallId call;
  TARN_FIELDS(call)
};

// From a replica to its leader: these transactions left blobs behind and their leases have lapsed.
// The group aborts its part of each, unless that is prepared.
struct Abandon {
  static constexpr net::Method kMethod = 316;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;
  GroupId group{};
  std::vector<CallId> transactions;
  TARN_FIELDS(group, transactions)
};

}  // namespace tarn::blocks
