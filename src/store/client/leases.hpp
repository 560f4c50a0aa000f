// Holds, and the messages that keep what they stand for alive in the cluster.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "store/blocks/protocol.hpp"
#include "store/client/cluster.hpp"

namespace tarn::store {

// Sends nothing while nodes know of no holds. Unless it is announced, they never hear of one that
// is dropped within kRenewInterval.
class Leases {
 public:
  explicit Leases(Cluster& cluster);
  Leases(const Leases&) = delete;
  Leases& operator=(const Leases&) = delete;
  ~Leases();

  // `released` runs on the loop once the hold has been dropped, unless the client has gone.
  Hold hold_snapshot(blocks::SnapshotLease snapshot);
  Hold hold_locks(const CallId& id, std::set<GroupId> groups, Task released);
  // Any worker may upload for a transaction to any group, so it is named to every node.
  Hold hold_transaction(const CallId& id, Task released);

  // Names every snapshot that is held to its nodes now.
  void announce_snapshots();
  // Tells nodes now of the snapshots that have been dropped. `done` runs soon, answered or not.
  void report_dropped(Task done);

  // As in Client.
  void set_class(ProgramClass program_class) { class_ = program_class; }
  void mark_as_backup() { is_backup_ = true; }
  void free_space(ProgramClass program_class, std::uint32_t readers, Done<bool> done);

 private:
  struct Lease {
    std::variant<blocks::SnapshotLease, CallId> subject;
    std::optional<std::set<GroupId>> groups;  // All of them, if empty.
    Task released;
    Time due{};                  // When it is first named.
    catalog::GroupRange tier{};  // The last, when it was taken.
  };
  // The last renewal that may have left a node holding a snapshot.
  struct Told {
    std::uint64_t sequence = 0;
    Time at{};
  };
  struct Inbox;

  Hold hold(Lease lease);
  std::set<NodeId> nodes_of(const Lease& lease) const;
  void release(std::uint64_t key);
  void schedule_renewal();
  void renew(
      Duration timeout, Task done = [] {});
  void send(const std::shared_ptr<const blocks::Renew>& message, const std::vector<NodeId>& nodes,
            bool as_repeat, Duration timeout, const Task& one_done);

  Cluster& cluster_;
  std::shared_ptr<Inbox> inbox_;
  std::map<std::uint64_t, Lease> leases_;
  std::uint64_t last_key_ = 0;
  std::uint64_t holder_ = 0;
  ProgramClass class_ = ProgramClass::kNormal;
  bool is_backup_ = false;
  std::uint64_t sequence_ = 0;
  std::map<NodeId, Told> told_;
  Buffer list_;  // The snapshots that it last named.
  std::uint64_t list_number_ = 0;
  std::set<NodeId> have_list_;
  bool renewal_due_ = false;
};

}  // namespace tarn::store
