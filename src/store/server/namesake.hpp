// A restored catalog may give a forgotten node's ID to a new node. Peers keep one connection for an
// ID, so the two would displace each other whatever their stores do. The forgotten one must end.
#pragma once

#include <optional>
#include <vector>

#include "store/catalog/service.hpp"
#include "store/server/founding.hpp"

namespace tarn::server {

// Gives the admission that the catalog itself has for the sender's ID, if that is a member's.
struct ReadAdmission {
  static constexpr net::Method kMethod = 597;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::optional<std::uint64_t>;
  replication::FoundingId founding{};
  TARN_FIELDS(founding)
};

// It is used on the loop, and must outlive the loop's last task.
class Namesake {
 public:
  // `catalog` has the first map still. `end` is told why the node must not run any longer.
  Namesake(NodeId self, net::Transport& transport, catalog::Service& catalog,
           const Founding& founding, storage::Disk& disk, std::function<void(const Status&)> end);

  // Call it once the last map has been read. It blocks, and fails if there is known to be one.
  Status start();
  // Asks the peers in turn, until the catalog has this node's ID for a member's.
  void look_out();

 private:
  void ask(std::size_t turn);
  Status superseded() const;

  NodeId self_;
  net::Transport& transport_;
  catalog::Service& catalog_;
  const Founding& founding_;
  storage::Disk& disk_;
  std::function<void(const Status&)> end_;
  bool is_founder_;  // Every backup knows of those.
  std::uint64_t admission_ = 0;
  std::vector<NodeId> peers_;  // Empty unless it is looking out.
};

}  // namespace tarn::server
