// Founds a cluster once, and lets a store serve only the founding that it belongs to.
// docs/internals/replication.md gives the protocol.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "store/catalog/records.hpp"
#include "store/server/door.hpp"
#include "store/server/kinship.hpp"
#include "store/server/mark.hpp"
#include "store/server/origin.hpp"
#include "store/server/protocol.hpp"

namespace tarn::server {

// Between nodes. Each tells the other where its store stands.
struct Greet {
  static constexpr net::Method kMethod = 592;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Greet;
  Allegiance own;
  TARN_FIELDS(own)
};

struct FoundingOptions {
  std::vector<NodeId> nodes;  // The members as far as this node was told, or none.
  // The only founding that the node's key is for, if the key was made when stores were adopted.
  std::optional<FoundingId> adopted;
  // Uses up the cluster's one order on this founding, if the node can get at it.
  std::function<bool(FoundingId)> use_order;
  Task on_joined;
};

// It is used on the loop, and must outlive the loop's last task.
class Founding {
 public:
  Founding(NodeId self, net::Transport& transport, Door& door, replication::Host& host, Mark mark,
           catalog::ClusterMap first, FoundingOptions options);

  // Call it before anything else touches the disk. See Mark::read(). It also fails with kInvalid if
  // the store is not of the founding that the key is for.
  Status read_mark();
  // Call it once the host has read its log. It opens the door when the store may serve. Fails as
  // Mark::read() does.
  Status start(bool holds_blobs);
  // The operator's word for a store with no mark, whose groups' other voters don't answer.
  void vouch();
  Provenance provenance() const { return provenance_; }

  // Why the store doesn't serve, unless it only waits to hear from other nodes.
  const Status& refusal() const { return refusal_; }

 private:
  using Stage = Allegiance::Stage;

  // What a store with no mark has in it.
  enum class Contents : std::uint8_t { kNothing, kBlobs, kLog, kAnothersLog };

  void tick();
  std::vector<NodeId> nodes_to_greet();
  std::vector<NodeId> missed_witnesses() const;
  void greet(const std::vector<NodeId>& nodes);
  void on_greeting(NodeId from, const Greet& theirs, Done<Greet> done);
  Greet greeting() const { return {own_}; }
  void review();
  void join();
  void propose();
  bool have_all_pledged() const;
  void vet();
  void judge();
  void refuse(Status why);
  void save(const Allegiance& allegiance);
  void write_mark();
  void note_origin();

  bool is_witness(NodeId node) const;
  // How many witnesses belong to each founding.
  std::map<FoundingId, std::size_t> tally() const;
  bool has_heard_enough() const;
  // The nodes that are bound to another founding.
  std::vector<NodeId> dissenters() const;
  bool may_pledge() const { return contents_ == Contents::kNothing && !options_.adopted; }
  std::vector<GroupId> first_groups() const;

  NodeId self_;
  net::Transport& transport_;
  Door& door_;
  replication::Host& host_;
  Mark mark_;
  catalog::ClusterMap first_;
  FoundingOptions options_;
  Kinship kinship_;
  NodeId proposer_;
  std::set<NodeId> listed_;  // The other members.
  std::set<NodeId> others_;  // Those, and the founders that have left.
  std::vector<NodeId> witnesses_;

  bool started_ = false;
  Contents contents_ = Contents::kNothing;
  Allegiance own_;
  std::optional<Allegiance> unsaved_;
  bool writing_ = false;
  Provenance provenance_ = Provenance::kUnknown;
  bool noting_origin_ = false;
  std::optional<FoundingId> ordered_;  // By a command of the operator's.
  // What each node last said, or nothing if it did not answer.
  std::map<NodeId, std::optional<Allegiance>> heard_;
  std::set<NodeId> untold_;        // They may not know of `own_`.
  std::set<NodeId> greeting_;      // They have been greeted, and have yet to answer.
  std::vector<Done<Greet>> owed_;  // Answers that wait for the mark to be saved.
  // Nodes that were added after the file was written, and the ticks since each last greeted.
  std::map<NodeId, int> strangers_;
  int ticks_ = 0;
  Status refusal_;
};

}  // namespace tarn::server
