#include "simulator/custody.hpp"

#include "store/blocks/transactions.hpp"
#include "store/replication/membership.hpp"

namespace tarn::sim {

using namespace std::chrono_literals;

void Custody::start() {
  for (const NodeId node : cluster_.nodes()) {
    const server::Server* const server = cluster_.server(node);
    for (std::uint32_t id = 0; server != nullptr && id < cluster_.map().groups.size(); ++id) {
      const auto tenure = server->host().tenure(GroupId{id});
      if (tenure && tenure->leads) check_logged(GroupId{id}, *server);
    }
  }
  world_.after(cluster_.map().moves.empty() ? 50ms : 5ms, [this] { start(); });
}

void Custody::check_logged(GroupId group, const server::Server& leader) {
  const std::vector<BlobId> blobs = leader.blobs_in_use(group);
  if (blobs.empty()) return;
  const replication::Membership members = leader.host().members(group);
  // While a fourth voter is present, the removal that follows is what must leave two.
  for (const BlobId& blob : blobs) {
    const std::size_t copies = replication::count_voters(
        members, [&](NodeId voter) { return cluster_.has_stored(voter, group, blob); });
    if (copies >= 2 || blobs::is_given_up(blob)) continue;
    ledger_.violate("the log of group {} names a blob that is on {} of its {} voters",
                    number(group), copies, members.voters.size());
  }
}

void Custody::on_request(const net::Request& request) {
  if (request.method == blocks::Stage::kMethod) {
    const auto stage = net::parse<blocks::Stage>(flatten(request.payload));
    check_uploaded(stage->group, stage->writes);
  } else if (request.method == blocks::Prepare::kMethod) {
    const auto prepare = net::parse<blocks::Prepare>(flatten(request.payload));
    check_uploaded(prepare->group, prepare->part.writes);
  } else if (request.method == blocks::CommitAlone::kMethod) {
    const auto commit = net::parse<blocks::CommitAlone>(flatten(request.payload));
    check_uploaded(commit->group, commit->part.writes);
  }
}

void Custody::check_uploaded(GroupId group, const std::vector<blocks::ArrayWrites>& writes) {
  for (const BlobId& blob : blocks::blobs_of(writes)) {
    const auto copies = std::ranges::count_if(
        cluster_.nodes(), [&](NodeId node) { return cluster_.has_stored(node, group, blob); });
    if (copies < 2)
      ledger_.violate("an upload to group {} was acknowledged with {} copies", number(group),
                      copies);
  }
}

}  // namespace tarn::sim
