// A node that was added after the backup to which the others have been restored has no backup, and
// keeps the history that they have left behind. Two of them can be a group's majority. So a node
// hears none that its own maps don't list, until one that it does know has vouched for it. One that
// has been denied remembers that. docs/internals/replication.md gives the rules.
#pragma once

#include <set>

#include "store/catalog/service.hpp"
#include "store/replication/host.hpp"
#include "store/server/door.hpp"
#include "store/server/founding.hpp"

namespace tarn::server {

// To a node that is not being heard. It answers with Introduce.
struct Doubt {
  static constexpr net::Method kMethod = 594;
  static constexpr net::Lane kLane = net::Lane::kControl;
  replication::FoundingId founding{};
  TARN_FIELDS(founding)
};

// Gives whether the sender is heard from now on. If not, neither the catalog nor any member knew of
// it at some moment after this was sent. kBusy if that can't be told yet.
struct Introduce {
  static constexpr net::Method kMethod = 595;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = bool;
  replication::FoundingId founding{};
  std::set<NodeId> members;   // By the sender's last map.
  bool is_appeal = false;     // It was denied before, so its word for who has left is not taken.
  bool is_confirmed = false;  // Its catalog has served since it started.
  TARN_FIELDS(founding, members, is_appeal, is_confirmed)
};

// Gives whether the receiver has known `node` for a member.
struct Vouch {
  static constexpr net::Method kMethod = 596;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = bool;
  replication::FoundingId founding{};
  NodeId node{};
  bool is_appeal = false;       // kBusy, then, if the receiver remembers no map.
  std::uint64_t admission = 0;  // In an appeal. A member that has another is another node.
  TARN_FIELDS(founding, node, is_appeal, admission)
};

struct NewcomersOptions {
  std::vector<NodeId> listed;  // The members as far as this node was told.
  Duration patience{};         // For nodes that could vouch, after which they count as gone.
  std::function<bool()> is_confirmed;  // As in Introduce.
  Task on_denial;
};

// It is used on the loop, and must outlive the loop's last task.
class Newcomers {
 public:
  // `transport` is the one behind `door`.
  Newcomers(NodeId self, net::Transport& transport, Door& door, const replication::Host& host,
            catalog::Service& catalog, Founding& founding, storage::Disk& disk,
            NewcomersOptions options);

  // Call it once the last map has been read, and before `founding` starts. It blocks.
  Status start();

  // The operator's word that no disk was restored, or that its loss is accepted.
  void trust_all() { trusts_all_ = true; }

  // Whether a map has listed the node, or it has been vouched for.
  bool knows(NodeId node);
  // Why it doesn't hear nodes on whose word alone it would have to go, if there are any.
  Status hesitation();

 private:
  Status check(const net::Caller& caller, replication::FoundingId founding) const;
  bool is_leaving() const;
  bool is_listed(NodeId node) const;
  bool hears(NodeId node);
  void doubt(NodeId node);
  void introduce_to(NodeId node);
  void stay_out();
  void appeal();
  void inquire(NodeId node, const Introduce& said, Done<bool> done);
  void inquire_without_map(NodeId node, const Introduce& said, Done<bool> done);
  void hesitate(NodeId node);

  NodeId self_;
  net::Transport& transport_;
  Door& door_;
  const replication::Host& host_;
  catalog::Service& catalog_;
  Founding& founding_;
  storage::Disk& disk_;
  NewcomersOptions options_;
  bool is_appealing_ = false;
  std::set<NodeId> known_;
  bool trusts_all_ = false;
  std::set<NodeId> unproven_;  // It has had only their own word for them.
  bool has_waited_ = false;    // For `patience`, since the first of those.
  std::set<NodeId> doubted_;   // Within the last moment.
  std::set<NodeId> introducing_;
};

}  // namespace tarn::server
