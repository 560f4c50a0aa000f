#include "store/client/confirming.hpp"

#include <fmt/format.h>

#include "store/catalog/gather.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/protocol.hpp"
#include "store/replication/membership.hpp"

namespace tarn::store {
namespace {

// Long enough for an election, and then for one more round of the catalog's probes.
constexpr Duration kTimeToConfirm = std::chrono::seconds(8);

// One round of questions. A node is *informed* if it grants rights by the version or a newer one.
// A group has confirmed if all its holders are, or if an informed leader is then found to have an
// informed majority. Any later leader hears from one of those: see catalog::Rights::note_election.
class Confirmation : public std::enable_shared_from_this<Confirmation> {
 public:
  Confirmation(Cluster& cluster, std::uint64_t version, Time deadline, Done<> done)
      : cluster_(cluster), version_(version), deadline_(deadline), done_(std::move(done)) {}

  void find_informed() {
    for (const catalog::Member& member : cluster_.map().members) uninformed_.insert(member.id);
    ask_each(uninformed_, catalog::GetRightsVersion{}, &Confirmation::poll_groups,
             [this](NodeId node, std::uint64_t version) {
               if (version >= version_) informed_.insert(uninformed_.extract(node));
             });
  }

 private:
  template <class Message, class Hear>
  void ask_each(const std::set<NodeId>& asked, const Message& message, void (Confirmation::*then)(),
                Hear hear) {
    if (asked.empty()) return (this->*then)();
    const std::vector<NodeId> nodes(asked.begin(), asked.end());
    std::vector<net::Request> requests(nodes.size(), net::request({}, message));
    for (std::size_t k = 0; k < nodes.size(); ++k) requests[k].to = {.node = nodes[k]};
    const auto one_done = catalog::gather(
        nodes.size(), [self = shared_from_this(), then](const Status&) { (*self.*then)(); });
    cluster_.transport().call_each(std::move(requests), {.timeout = kTimeToConfirm},
                                   [=](std::size_t position, Result<Buffer> bytes) {
                                     const auto reply =
                                         net::parse<typename Message::Reply>(std::move(bytes));
                                     if (reply.ok()) hear(nodes[position], *reply);
                                     one_done({});
                                   });
  }

  void poll_groups() {
    blocks::Poll poll;
    std::set<NodeId> nodes;
    const auto is_informed = [this](NodeId node) { return informed_.contains(node); };
    for (std::uint32_t group = 0; group < cluster_.map().groups.size(); ++group) {
      const std::vector<NodeId> holders = catalog::holders_of(cluster_.map(), GroupId{group});
      if (std::ranges::all_of(holders, is_informed)) continue;
      poll.groups.add(group);
      standings_[GroupId{group}];
      std::ranges::copy_if(holders, std::inserter(nodes, nodes.end()), is_informed);
    }
    ask_each(nodes, poll, &Confirmation::conclude,
             [this](NodeId node, const blocks::Poll::Reply& reply) {
               for (const blocks::Standing& standing : reply)
                 standings_[standing.group][node] = standing;
             });
  }

  static bool is_led(const std::map<NodeId, blocks::Standing>& standings) {
    return std::ranges::any_of(standings, [&](const auto& item) {
      const blocks::Standing& leaders = item.second;
      return leaders.observation && replication::most_voters(leaders.members, [&](NodeId voter) {
               return standings.contains(voter) && standings.at(voter).term == leaders.term;
             });
    });
  }

  void conclude() {
    std::erase_if(standings_, [](const auto& item) { return is_led(item.second); });
    if (standings_.empty()) return done_(Nothing{});
    if (cluster_.scheduler().now() < deadline_) {
      const auto next = std::make_shared<Confirmation>(cluster_, version_, deadline_, done_);
      return cluster_.scheduler().after(blocks::kRouterCalls.patience,
                                        [next] { next->find_informed(); });
    }
    std::vector<std::uint32_t> numbers(uninformed_.size());
    std::ranges::transform(uninformed_, numbers.begin(), number<NodeId>);
    done_(
        fault(Code::kUnreachable,
              "the change is saved, but {} groups may still grant the old right, as it is not "
              "confirmed by node{} {}. It will hold once they are back in touch with the catalog. "
              "Repeat it then to be sure",
              standings_.size(), numbers.size() == 1 ? "" : "s", fmt::join(numbers, ", ")));
  }

  Cluster& cluster_;
  std::uint64_t version_;
  Time deadline_;
  Done<> done_;
  std::set<NodeId> informed_;
  std::set<NodeId> uninformed_;
  // Of the groups that have an uninformed holder.
  std::map<GroupId, std::map<NodeId, blocks::Standing>> standings_;
};

}  // namespace

void confirm_rights(Cluster& cluster, std::uint64_t version, Done<> done) {
  const Time deadline = cluster.scheduler().now() + kTimeToConfirm;
  std::make_shared<Confirmation>(cluster, version, deadline, std::move(done))->find_informed();
}

}  // namespace tarn::store
