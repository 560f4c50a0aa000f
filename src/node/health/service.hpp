// A node's part in finding slow machines. It measures itself and reports to the catalog's leader,
// judges while it is that leader, and has its transport avoid the nodes that are set aside.
#pragma once

#include <list>

#include "node/health/link_timers.hpp"
#include "node/health/meters.hpp"
#include "node/health/protocol.hpp"
#include "store/blocks/router.hpp"
#include "store/server/server.hpp"

namespace tarn::health {

// It lives on the transport's loop. The nodes of one machine are all alike, so there it looks
// only for a disk that hangs.
class Service {
 public:
  // `device` holds `disk`. `processes` are the node and its workers.
  Service(NodeId self, net::NodeTransport& transport, const server::Server& server,
          storage::Disk& disk, std::uint64_t device, std::uint32_t threads,
          const Rise::Processes& processes);

  const placement::Health& health() const { return health_; }
  placement::Measurements measurements() const;
  // See placement::Judge. Only the catalog's leader knows.
  bool is_faulty(NodeId node) const { return judge_ && judge_->is_faulty(node); }
  // Whether this node is judged slow, or its host is taking a quarter of its cores. A verdict on
  // that takes seconds, and the spell may be over by then.
  bool is_slow_now() const {
    return health_.slow.contains(self_) || processors_.part_stolen() > 0.25;
  }

  // Asks to be set aside, so that this node's leads and new work go to others.
  void begin_stopping() {
    is_stopping_ = true;
    report();
  }

 private:
  bool lacks_descriptors() const;
  double link_ns_per_byte() const;
  void tick();
  std::vector<std::pair<NodeId, double>> full_links() const;
  bool may_rest() const;
  void measure();
  // Either is reported at once.
  bool is_falling_behind() const;
  bool has_few_processors() const;
  void follow_map();
  bool has_sure_news() const;
  void report();
  void judge();
  void answer(NodeId node, const Report& report, const Done<Report::Reply>& done);
  void learn(const placement::Health& health);

  const NodeId self_;
  const std::uint64_t device_;
  net::NodeTransport& transport_;
  const server::Server& server_;
  blocks::Router router_;
  bool is_on_one_machine_;
  const Rise::Processes processes_;
  LinkMeter link_;
  DiskMeter disk_;
  ProcessorMeter processors_;

  std::uint64_t map_version_ = 0;
  std::vector<NodeId> members_;
  std::vector<NodeId> peers_;  // With which it times its link.
  std::string machine_;
  std::size_t nodes_here_ = 1;
  bool times_link_ = false;  // So a cluster that is starting has no echoes until it has a judge.

  placement::Health health_;
  placement::UsualRates usual_;
  std::optional<placement::Judge> judge_;
  LinkTimers timers_;
  std::list<std::pair<Time, Done<placement::Health>>> waiting_;  // For a newer view, oldest first.
  std::uint64_t ticks_ = 0;
  Time spares_judge_until_;
  bool knows_judge_ = false;  // Its last report was answered.
  bool reporting_ = false;
  bool is_stopping_ = false;
  Time lacks_descriptors_until_ = Time::min();
  bool has_met_judge_ = false;
  net::Lifetime lifetime_;
};

}  // namespace tarn::health
