// One node's replicas of many Raft groups. docs/internals/replication.md gives the protocol.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.hpp"
#include "base/ids.hpp"
#include "base/scheduler.hpp"
#include "base/status.hpp"
#include "net/transport.hpp"
#include "store/storage/disk.hpp"

namespace tarn::replication {

// Random. Tells one founding of a cluster from another, as when its nodes started on empty folders.
enum class FoundingId : std::uint64_t {};

inline constexpr std::size_t kMaxEntryBytes = std::size_t{32} << 20;

// What the log keeps for its owner.
enum class Label : std::uint32_t {
  kMark = 0xfffffffe,
  kMap = 0xfffffffd,
  kSeal = 0xfffffffc,  // Only release 0.5.0 wrote it, and nothing reads it.
  kLeases = 0xfffffffb
};

class Entries;

// What a store's own note says of it: see server/origin.hpp.
enum class Provenance : std::uint8_t { kUnknown, kOriginal, kCopy };

// One voter taking another's place. Both vote meanwhile, and a majority must be one with either of
// them left out. So the group survives the loss of both at once, or of any one other.
struct Swap {
  static constexpr std::uint32_t kSinceFormat = 3;

  NodeId coming{};
  NodeId going{};
  TARN_FIELDS(coming, going)

  bool exists() const { return coming != going; }
  bool operator==(const Swap&) const = default;
};

struct Membership {
  std::vector<NodeId> voters;    // The first leads whenever it is caught up and not avoided.
  std::vector<NodeId> learners;  // They get the log, and count toward no majority.
  Swap swap;                     // Both of its nodes are among the voters.
  TARN_FIELDS(voters, learners, swap)

  bool operator==(const Membership&) const = default;
};

// A group that an entry of another's log brings into being.
struct Birth {
  GroupId group{};
  LogIndex index = 0;  // Of that entry. The new group's log goes on from there.
  Membership members;
  // For StateMachine::restore. It may be empty once most voters have saved it, and a replica then
  // starts as one that has lost nothing and is far behind.
  Buffer state;
  TARN_FIELDS(group, index, members, state)
};

// Where a group stands among those that have split.
struct Descent {
  std::vector<GroupId> forebears;
  bool has_split = false;
};

// The state that a group's log builds. Its members may call any member of Host but drop().
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies a committed entry and returns its result. Must be deterministic and do no I/O. Indices
  // rise but have gaps, as Raft's own entries are not passed on. After a restart, the entries since
  // the last snapshot are applied again.
  virtual Buffer apply(LogIndex index, const Buffer& entry) = 0;

  // Says that the entry at `index`, which is Raft's own, begins an era: the group may have had
  // other entries from there on, before it lost disks or was restored from backups. `token` is
  // random.
  virtual void begin_era(LogIndex /*index*/, std::uint64_t /*token*/) {}

  // The whole state, as of the last entry applied.
  virtual Payload save() const = 0;

  // Replaces the whole state, at any time, with what save() gave on some replica at `index`. Fails,
  // changing nothing, if the format is unknown.
  virtual Status restore(LogIndex index, Buffer snapshot) = 0;

  // True once this replica leads and has applied every entry of earlier leaders. False when it
  // stops leading. Calls alternate, starting with true. A leader may be deposed without knowing it.
  virtual void on_leadership(bool leading) = 0;

  // The births that apply() and restore() have met since this was last called. The host makes a
  // replica for each that names this node, unless it has or had one. Snapshots repeat births for
  // good.
  virtual std::vector<Birth> take_births() { return {}; }
  virtual Descent descent() const { return {}; }

  // Whether it has given up data that its log only names, as no member held that after a loss.
  virtual bool lacks_data() const { return false; }
};

// Makes the empty state of a group: for those found on disk, those given to bootstrap(), and those
// that this node is added to later. The host owns the result until drop().
using StateMachineFactory = std::function<std::unique_ptr<StateMachine>(GroupId)>;

// A change that has been made already succeeds, so any may be retried.
struct MembershipChange {
  enum class Kind : std::uint8_t {
    kAddLearner,
    kPromote,  // Fails with kBusy until the learner has caught up.
    kRemove,   // A voter or a learner. A leader asked to remove itself hands over: kNotLeader.
    kPrefer,   // Moves a voter to the front.
    kSwap,     // Promotes a learner in the place of `going`. To remove either ends the swap.
  };
  Kind kind = Kind::kAddLearner;
  NodeId node{};
  NodeId going{};
  TARN_FIELDS(kind, node, going)
};

enum class Role : std::uint8_t { kRecovering, kLearner, kFollower, kCandidate, kLeader };

struct ReplicaStatus {
  GroupId group{};
  Role role = Role::kRecovering;
  std::optional<NodeId> leader;
  std::uint64_t term = 0;
  LogIndex last_index = 0;
  LogIndex commit_index = 0;
  LogIndex applied_index = 0;
  Membership members;
  // While recovering, the voters that have not reported. On a leader, the members that are silent
  // or still recovering.
  std::vector<NodeId> waiting_for;
  std::uint64_t last_term = 0;  // Of the entry at `last_index`.
  bool is_copy = false;  // Its log was written in another folder, and it has yet to catch up.
  std::vector<NodeId> older_backups;  // See Survey::older_backups.
  bool is_whole = false;              // A restart would find it intact.
  bool is_astray =
      false;  // It has committed entries that its group has lost, and is kept as it is.
  bool is_written_off = false;  // And the group has accepted that loss.
  // It has heard from all voters, and some of them but not most are damaged or copied.
  bool awaits_operator = false;
  LogIndex saved_commit = 0;  // Its disk says that the entries up to here are committed.
  // While it knows no leader: the token of each committed era, by the index at which that began.
  std::map<LogIndex, std::uint64_t> eras;
  TARN_FIELDS(group, role, leader, term, last_index, commit_index, applied_index, members,
              waiting_for, last_term, is_copy, older_backups, is_whole, is_astray, is_written_off,
              awaits_operator, saved_commit, eras)
};

// The high bits of a term. They rise when a group resumes after a loss, so that its new entries are
// never taken for the lost ones.
inline constexpr int kEpochShift = 32;
constexpr std::uint64_t epoch_of(std::uint64_t term) { return term >> kEpochShift; }
// Up to release 0.3.0 a loss put no array in doubt, and began an epoch that is below this one.
inline constexpr std::uint64_t kLastEpochWithoutDoubt = std::uint64_t{1} << 20;

// A leader holds every entry that was committed before some moment if, after that moment, it leads
// and a majority of its voters are in its term.
struct Tenure {
  std::uint64_t term = 0;
  bool leads = false;  // And has applied every entry of earlier leaders.
};

struct HostOptions {
  Duration tick = std::chrono::milliseconds(150);  // Also the time between heartbeats.
  int election_ticks = 5;                          // Silence for this long starts an election.
  // After this many ticks with no write, read or missed heartbeat, ticks take twice as long.
  int rest_after_ticks = 20;
  // What nobody waits for, such as the third copy of an entry, is held back for up to this long, to
  // share a message or a sync with other work.
  Duration linger = std::chrono::milliseconds(2);
  // Applied entries that a group keeps in memory. A follower that returns further behind than this
  // is sent a snapshot.
  std::size_t snapshot_after_bytes = std::size_t{2} << 20;
  std::size_t snapshot_chunk_bytes = std::size_t{1} << 20;
  std::size_t append_bytes = std::size_t{256} << 10;  // Entries in one message.
  std::size_t window_bytes = std::size_t{4} << 20;    // Unacknowledged, to each follower.
  std::size_t backlog_bytes = std::size_t{64} << 20;  // Uncommitted or unsaved, in each group.
  std::size_t segment_bytes = std::size_t{8} << 20;   // Of the shared log.
  // Called at each tick for each sign that disks have gone back with no loss accepted: a replica is
  // astray, or is of adopted backups of different ages. The number tells one sign from another.
  std::function<void(std::uint64_t)> on_rollback = [](std::uint64_t) {};
  // Whether to hear a node that the replica here, if there is one, doesn't know as a member.
  std::function<bool(GroupId, NodeId)> may_meet = [](GroupId, NodeId) { return true; };
  // Called whenever a peer has refused that to this node.
  std::function<void()> on_turned_away = [] {};
  // Such a node leads a group only until another voter can.
  std::function<bool(NodeId)> is_outsider = [](NodeId) { return false; };
};

// All members are called on the scheduler's loop, and no callback runs before its call returns.
// Queries about a group that is not held here give nothing, false or 0, and operations on one fail
// with kNotLeader. Callbacks that are pending when the host is destroyed are never called.
class Host {
 public:
  virtual ~Host() = default;

  // Reads the log, rebuilds the groups in it, and starts to serve peers. A damaged log is no fault:
  // its replicas recover from peers. Fails if the disk can't be read or its format is unknown.
  // Unless the store is an original, a replica that has not caught up in this very folder is a
  // copy.
  virtual void start(Provenance provenance, Done<> done) = 0;
  void start(Done<> done) { start(Provenance::kUnknown, std::move(done)); }

  // Says which founding of the cluster the log belongs to. Only hosts with the same hear each
  // other.
  virtual void set_founding(FoundingId founding) = 0;
  virtual FoundingId founding() const = 0;

  // A new label is saved before any later record. One that is lost, or was never set, is empty.
  virtual void set_label(Label which, std::string label) = 0;
  virtual std::string label(Label which) const = 0;
  // Null if there is no replica. It is valid until the loop's next task.
  virtual const Entries* entries(GroupId group) const = 0;

  // Founds `group` on `voters`, which include this node. Call it before or after start(), with the
  // same list on each of them, and after a restart only if has_saved() had not become true: on a
  // disk that has lost the group, it hides the loss. It does nothing if the replica has entries or
  // was dropped. A new group serves once all of `voters` are up.
  virtual void bootstrap(GroupId group, std::vector<NodeId> voters) = 0;
  // Whether the disk holds a replica that has caught up at some time or was founded here, or the
  // record that it was dropped.
  virtual bool has_saved(GroupId group) const = 0;
  // Whether no replica has, or ever had, an entry.
  virtual bool is_blank() const = 0;

  // Appends `entry`, and gives what apply() returned here once a majority has synced it.
  //   kNotLeader, kBusy (backlog full), kLimit (too large), kNoSpace, kIo: it was not appended.
  //   kUnreachable: the leader lost its majority, and it may yet be applied.
  virtual void propose(GroupId group, Buffer entry, Done<Buffer> done) = 0;

  // Succeeds once the state machine holds every entry that was committed before this call, and
  // gives the applied index. Only a leader can: otherwise, or on losing its majority, kNotLeader.
  virtual void read_index(GroupId group, Done<LogIndex> done) = 0;

  // Succeeds once `index` is applied here and caught_up(). Fails with kNotLeader after `patience`.
  virtual void await_applied(GroupId group, LogIndex index, Duration patience, Done<> done) = 0;
  // The same, but `index` must also be durable here. An entry may be applied before it is.
  virtual void await_saved(GroupId group, LogIndex index, Duration patience, Done<> done) = 0;

  // A hint.
  virtual std::optional<NodeId> leader_of(GroupId group) const = 0;
  // False from a restart until the replica has recovered. Until then it must answer nothing.
  virtual bool caught_up(GroupId group) const = 0;
  // Empty unless caught_up().
  virtual std::optional<Tenure> tenure(GroupId group) const = 0;
  virtual LogIndex applied_index(GroupId group) const = 0;
  // The highest index that every member is known to have saved. It is 0 unless this node leads.
  virtual LogIndex saved_by_all(GroupId group) const = 0;
  // The newest that this replica knows, which may not be committed yet.
  virtual Membership members(GroupId group) const = 0;
  virtual std::vector<ReplicaStatus> status() const = 0;
  // Not ok while the log can't be written. The node's replicas then acknowledge nothing.
  virtual Status log_health() const = 0;

  // Asks a leader to hand over to the voter `to`. It succeeds once this replica has stepped down,
  // and fails with kBusy if `to` can't catch up. Leadership later returns to the first voter.
  virtual void transfer_leadership(GroupId group, NodeId to, Done<> done) = 0;

  // Whether `node` is a member neither in the last committed members nor in the newest.
  virtual bool excludes(GroupId group, NodeId node) const = 0;

  // Succeeds once the change is committed. Fails as propose() does, with kBusy while another change
  // is under way, and with kInvalid. A new learner's node creates its replica by itself.
  virtual void change_membership(GroupId group, MembershipChange change, Done<> done) = 0;

  // The operator's word that this node's disk was not restored from a copy. Each recovering replica
  // with an undamaged log then counts as up to date, so a group resumes once that has been said of
  // a majority. With `accept_loss`, a group whose replicas have all reported also resumes from the
  // best of them when most are damaged or empty. Returns the groups that it affected.
  virtual std::vector<GroupId> force_recovery(bool accept_loss = false) = 0;

  // For a group that no disk has a log of: makes an empty, damaged replica with these voters. Once
  // all of them have one, force_recovery(true) begins the group again with nothing in it.
  virtual void begin_again(GroupId group, std::vector<NodeId> voters) = 0;

  // Or else one of them begins it with this state, and calls the others' replicas into being. A
  // node that has dropped the group does so only if `is_undivided`, which says that the forebear
  // has not borne it, and if it was never begun in this way. What it dropped was then of another
  // history.
  virtual void begin_again(const Birth& birth, bool is_undivided) = 0;

  // For a group whose best log, the one here, has voters that will never vote again: gives it these
  // in their place. Once all have a replica, force_recovery(true) resumes the group from that log.
  virtual void replace_voters(GroupId group, std::vector<NodeId> voters) = 0;
  // Gives the voters that groups have or are to resume with, in place of any that were given
  // before. Their replicas here accept a loss only once the best log that they have heard of has
  // those. They may know only voters that the group has left, and would begin a rival from a worse
  // log.
  virtual void expect_voters(const std::map<GroupId, std::vector<NodeId>>& groups) = 0;

  // Has the replica compare its log with its voters' before it takes any more part, as after a
  // restart.
  virtual void recover_again(GroupId group) = 0;

  // For a group that is to resume from another history: replaces the replica by an empty, damaged
  // one.
  virtual void overrule(GroupId group) = 0;

  // Destroys the replica and its state machine. Call it only once the removal is committed.
  // The disk remembers, so bootstrap() does not bring it back. Being added again does.
  // False, changing nothing, while the replica may be all that is left of a lost history. One that
  // has not caught up first compares its log with those of `successors`, who hold the group now.
  virtual bool drop(GroupId group, const std::vector<NodeId>& successors) = 0;
};

// Serves methods 100 to 199, and names its files "log.*". `transport` and `disk` outlive the host.
std::unique_ptr<Host> make_host(NodeId self, net::Transport& transport, storage::Disk& disk,
                                StateMachineFactory factory, HostOptions options = {});

}  // namespace tarn::replication
