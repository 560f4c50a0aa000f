// The replicated store as its callers see it: named arrays, elements, snapshots and commits.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "net/transport.hpp"
#include "store/blocks/records.hpp"
#include "store/catalog/protocol.hpp"
#include "store/storage/blob.hpp"

namespace tarn::layout {
class Layout;
}  // namespace tarn::layout

namespace tarn::store {

class Calls;
class Cluster;
class Replicas;

// Keeps something alive in the cluster until the last copy is dropped, on any thread.
using Hold = std::shared_ptr<const void>;

// Arrays, and the groups in which each is to be read or locked: any of its groups, in any order.
using Scope = std::map<ArrayId, std::vector<GroupId>>;

// The state of a scope at one instant.
struct Snapshot {
  std::map<GroupId, LogIndex> index;  // Where to read each group.
  Hold hold;                          // Keeps those versions from being collected.
};

// One attempt to commit. Dropping the hold without committing abandons what was uploaded for it.
struct Transaction {
  CallId id;
  std::string name;  // The caller's own call ID, or empty.
  Hold hold;
};

struct Locks {
  CallId id;
  Hold hold;  // Dropping it unlocks.

  bool is_brief() const;
};

// The claim that blocks have not changed since a snapshot, except by the `own` transactions.
struct Unchanged {
  std::map<GroupId, LogIndex> since;  // The groups to ask, and the snapshot's index in each.
  blocks::BlockSets blocks;
  std::vector<CallId> own;
};

// One group's part of a transaction's writes, as returned by Client::stage.
struct Staged {
  std::vector<blocks::ArrayWrites> writes;  // Those that are few enough to travel with the commit.
  std::uint32_t logged_batches = 0;         // How many batches are in the group's log already.
  TARN_FIELDS(writes, logged_batches)

  void add(Staged other);  // Another writer's.
};

struct Commit {
  Transaction transaction;
  std::map<GroupId, Staged> staged;
  Unchanged reads;
  std::optional<CallId> locks;    // The caller's own locks, which don't stand in its way.
  catalog::NamedStep step;        // If the transaction has a name, which this need not repeat.
  ArrayId extends{};              // The array that it has claimed, and may write beyond its length.
  blocks::HandleLengths lengths;  // Of the arrays that it writes.
  std::set<ArrayId> arrays;       // That it uses. The client adds those that the fields above show.
};

// What an upload takes besides its blob, in its sender and in each replica, until it is answered.
inline constexpr std::size_t kBytesOfUploadState = std::size_t{8} << 10;

struct ClientOptions {
  // How long an operation is retried while a group that it needs has no majority.
  Duration deadline = std::chrono::seconds(30);
  // The node on which this client runs, if it is a worker. It is asked first where any replica will
  // do.
  std::optional<NodeId> near;
  // Called on the loop each time that the client learns a newer map, which may list new members.
  std::function<void(const catalog::ClusterMap&)> on_map;
  // Whose key the transport has, or empty for the operator's. Only a client that begins calls or
  // transactions needs it.
  std::string user;
  // Gives the seeds that a new client would have. It is asked while members of the map are silent,
  // since all of them may have been replaced.
  std::function<void(Done<std::vector<NodeId>>)> find_seeds;
  // Called on the loop, many times, with what an operation has long been waiting for.
  std::function<void(const Status&)> on_wait;
  // Called on the loop by each node that takes a snapshot away, with its reason.
  std::function<void(const Status&)> on_snapshot_taken;
};

// Finds leaders, retries, and keeps call IDs. It touches the world only through its transport, and
// is called on that transport's loop. Any operation may fail with kNoMajority, which names the
// silent nodes and means that nothing was written, or with kDenied. One that is told which groups
// to use for some blocks may also fail with kSplit. Nothing was written then either, and map()
// shows the split.
class Client {
 public:
  // `seeds` are the nodes to ask for the cluster map.
  Client(net::Transport& transport, std::vector<NodeId> seeds, ClientOptions options = {});
  ~Client();

  // Loads the cluster map, and must succeed before any other call. Fails at once if no seed
  // answers.
  void connect(Done<> done);
  const catalog::ClusterMap& map() const;
  // The group's leader when last heard of.
  NodeId leader_of(GroupId group) const;
  // The group that has the block, by map().
  GroupId group_of(const layout::Layout& layout, BlockNumber block) const;
  // Calls `done` once commits and unlocks that are finishing in the background have, or soon
  // anyway.
  void drain(Done<> done);

  // The class of its snapshots, from their next renewal.
  void set_snapshots_class(ProgramClass program_class);
  // Its snapshots are then reserved, but give way to any reserved writer.
  void mark_as_backup();
  // See blocks::FreeSpace. Gives whether any node took a snapshot.
  void free_space(ProgramClass program_class, std::uint32_t readers, Done<bool> done);

  // kExists if the name is taken, and kNoSpace if the user's quota would be passed.
  void create(catalog::ArrayInfo array, Done<catalog::ArrayInfo> done);
  // kNotFound if there is no such array.
  void open(std::string name, Done<catalog::ArrayInfo> done);
  // Gives whether there was such an array.
  void remove(std::string name, Done<bool> done);
  // See catalog::Remove::Manner. It also counts deleted arrays.
  void remove_now(std::string name, Done<bool> done);
  // Copies arrays as they are at one instant of the call, all or none. It draws the token itself.
  void copy(catalog::StartCopy start, Done<> done);
  void undelete(catalog::Undelete undelete, Done<> done);
  void list_deleted(std::string prefix, Done<std::vector<catalog::ArrayInfo>> done);
  // A catalog::MakeRoom for a worker. It pauses before it gives true. Writes ask by themselves.
  void make_room(Done<bool> done);
  // kNotFound, or kExists if `to` is taken.
  void rename(std::string from, std::string to, Done<> done);
  void set_attributes(catalog::SetAttributes change, Done<> done);
  void amend(catalog::Amend amend, Done<> done);
  // kConflict unless `reads` hold until the arrays that it replaces are gone. A step in it has the
  // faults of a commit.
  void publish(catalog::Publish publish, const Unchanged& reads, Done<> done);
  void list(std::string prefix, Done<std::vector<catalog::ArrayInfo>> done);
  void names_of(std::set<ArrayId> arrays, Done<catalog::NamesOf::Reply> done);
  void withdraw(const catalog::WithdrawClaim& claim);
  void pause(const catalog::Pause& pause, Done<catalog::Pause::Reply> done);
  // Ends the doubt about an array, as open() gave it. Gives false if that dropped its coordinates,
  // as they were not whole. The array can be used once spread_doubts() has succeeded.
  void accept(const catalog::ArrayInfo& array, Done<bool> done);
  void spread_doubts(Done<> done);
  void list_doubted(Done<catalog::ListDoubted::Reply> done);

  // Sets one user's right to an array, or kEverybody's. kNotFound: no such array or user. Unless it
  // raises the right, it ends with confirm_rights().
  void share(std::string name, std::string user, Right right, Done<> done);
  void change_shares(catalog::Share change, Done<> done);
  // Only the operator may. On return, every node that the catalog can reach has heard of it.
  void change_user(catalog::ChangeUser change, Done<> done);
  // Succeeds once no group will again grant a right by a map from before `version`. kUnreachable,
  // naming the nodes, if some group has not confirmed that within a few seconds.
  void confirm_rights(std::uint64_t version, Done<> done);

  // Adds a node, starts to drain one, or replaces one by doing both. Only the operator may. It
  // returns once the change is recorded, and replicas then move in the background. A drained node
  // may be stopped once it is no longer in the map.
  void change_members(std::optional<catalog::Member> add, std::optional<NodeId> drain, Done<> done);
  void add_members(std::vector<catalog::Member> added, std::optional<NodeId> drain, Done<> done);
  void drain_members(std::set<NodeId> drained, Done<> done);
  // Brings map() up to date, linearizably. Otherwise it is refreshed only after a failed request,
  // and while something is held.
  void refresh_map(Done<> done);

  // Linearizable, and applied exactly once. Gives the value before the operation (0 for kWrite).
  // kOutcomeUnknown's message is that of outcome_unknown(); kNotFound if the array was removed.
  void element(GroupId group, blocks::ElementOp op, Done<blocks::Bits> done);
  // The same, in whichever group has the block by then. `layout` must last until `done`.
  void element_in(const layout::Layout& layout, blocks::ElementOp op, Done<blocks::Bits> done);

  // Gives whether the call was applied. If it was not, no try that has begun will be. `call` is the
  // text of a runtime call ID, or a caller's own name. kInvalid if neither answer is sure.
  void settle(std::string call, Done<bool> done);
  // See their messages in catalog/protocol.hpp.
  void ask_step(std::string name, Done<catalog::AskStep::Reply> done);
  void change_job(catalog::ChangeJob change, Done<> done);
  void list_jobs(Done<catalog::JobRecords> done);

  // The state at one instant between this call and its end. Never starves: it locks arrays that
  // keep changing, for as long as it takes to observe them. `locks` are those that the caller
  // holds. kDenied if one of the `lengths` is of a history that the cluster has lost.
  void snapshot(const Scope& scope, const blocks::HandleLengths& lengths,
                std::optional<CallId> locks, Done<Snapshot> done);
  // A snapshot outlasts minutes of silence from this client once the nodes have heard of it. That
  // takes up to a second, unless this is called.
  void announce_snapshots();

  // Stops everybody else's writes to the scope. Waits its turn, however long, and can't deadlock.
  // kDenied: the user may not write it all.
  void lock(Scope scope, Done<Locks> done);
  // The same, but it needs only the right to read, and lasts for a few seconds at most.
  void lock_briefly(Scope scope, Done<Locks> done);
  // kConflict if these locks, which are still held here, have lapsed so far as to let another
  // locker in. That one then waits for those that are left, and stops this client's writes.
  void confirm_locks(const CallId& id, Done<> done);

  // Reads from any replica. kSnapshotLost if none has the versions, or most lack them and the rest
  // are silent. The reply has one entry for each of a prefix of `wanted`, at least one: ask again
  // for the rest.
  void read(GroupId group, LogIndex at, ArrayId array, std::vector<blocks::BlockWanted> wanted,
            Done<std::vector<blocks::BlockContents>> done);

  // The same for one block, in whichever group has it by then. `layout` must last until `done`.
  void read_in(const layout::Layout& layout, LogIndex at, ArrayId array,
               const blocks::BlockWanted& wanted, Done<std::vector<blocks::BlockContents>> done);
  // kConflict unless the claim holds at some instant in each group after this call began.
  void validate(Unchanged claim, Done<> done);

  // The outcome of an unnamed transaction is recorded in `home`, best one of the groups it writes.
  // So is an extension's. That of any other is recorded in its job's ledger.
  Transaction begin(GroupId home, std::string name = {});
  // Makes a blob durable on two of the group's replicas. Workers call this and stage(), each for
  // its own groups. kNoSpace if two replicas can't hold it.
  void upload(GroupId group, BlobId id, storage::Blob blob, storage::Sequel sequel, Done<> done);
  // Gives back what upload() was given, which has this checksum. kNotFound once it is deleted.
  void read_back(const storage::BlobKey& key, std::optional<std::uint64_t> checksum,
                 Done<Buffer> done);
  void stage(CallId transaction, GroupId group, std::vector<blocks::ArrayWrites> writes,
             Done<Staged> done) {
    stage_as(transaction, group, 0, std::move(writes), std::move(done));
  }
  // Workers that share a group write different blocks, and each gives another `writer`.
  void stage_as(CallId transaction, GroupId group, std::uint8_t writer,
                std::vector<blocks::ArrayWrites> writes, Done<Staged> done);
  // Succeeds once the writes are saved. After kConflict, kBusy, kExists (the name was applied
  // before), kNotFound (an array was removed) and any other fault but kOutcomeUnknown, they never
  // will be. If the reads are very scattered, a change between them may give kConflict too:
  // validate() tells.
  void commit(Commit commit, Done<> done);
  // In place of a commit: frees, in the background, what was uploaded to these groups, so that it
  // doesn't fill their disks until the lease lapses.
  void abandon(const Transaction& transaction, const std::set<GroupId>& groups);

  // Its parts, for the messages that only backups send.
  Cluster& cluster();
  Calls& calls();
  Replicas& replicas();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

// The text of a runtime call ID, as users see it and as settle() takes it.
std::string text_of(const CallId& id);

// Makes a kOutcomeUnknown fault that names `call`, and finds the call in one.
Status outcome_unknown(const std::string& call, const std::string& cause);
std::string call_in(const Status& outcome_unknown);

}  // namespace tarn::store
