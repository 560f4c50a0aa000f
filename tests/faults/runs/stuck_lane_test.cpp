// Real transports behind the proxy, with no store or program above them.
#include "faults/proxy.hpp"
#include "net/test_cluster.hpp"

namespace tarn::faults {
namespace {

// Who calls node 0, whether large packets are lost on the way there or back, and on which lane.
using StuckWay = std::tuple<Party::Kind, bool, net::Lane>;

class StuckLane : public ::testing::TestWithParam<StuckWay> {};

TEST_P(StuckLane, IsGoneRoundThoughTheOtherAnswers) {
  constexpr int kNodes = 3;
  const auto [kind, is_on_way_there, stuck] = GetParam();
  const net::Lane other = stuck == net::Lane::kControl ? net::Lane::kBulk : net::Lane::kControl;
  Proxy proxy;
  net::TestCluster cluster(0);
  cluster.nodes.resize(kNodes);
  for (int node = 0; node < kNodes; ++node) {
    proxy.add_node(true);
    cluster.config.nodes.push_back(
        {static_cast<NodeId>(node), "127.0.0.1", proxy.back_port(node), std::to_string(node)});
    cluster.start_node(node, cluster.loop);
  }
  for (config::Node& node : cluster.config.nodes)
    node.port = proxy.front_port(static_cast<int>(number(node.id)));
  for (const auto& node : cluster.nodes) node->set_nodes(cluster.config.nodes);
  const auto client = cluster.client();
  const bool is_node = kind == Party::Kind::kNode;
  net::Transport& from = is_node ? static_cast<net::Transport&>(*cluster.nodes[1]) : *client;
  const std::pair there{is_node ? Party::node(1) : Party::caller(0), Party::node(0)};
  const std::pair way = is_on_way_there ? there : std::pair(there.second, there.first);
  proxy.set_flaw({.where = [way](Party one, Party two) { return std::pair(one, two) == way; },
                  .loses_large_packets = true});

  const auto echo = [&](const std::string& text, net::Lane lane) {
    return net::TestCluster::begin(from, text_request(net::node_address(0), net::kEcho, text, lane),
                                   {.patience = net::seconds(1)});
  };
  // A call fails when its connection is given up, and is then made again.
  const std::string large(10'000, 'x');
  net::Answer answer = echo(large, stuck);
  const Time give_up = cluster.loop.now() + net::seconds(60);
  while (!answer->has_value() || net::text_of(cluster.await(answer)) != large) {
    ASSERT_LT(cluster.loop.now(), give_up);
    if (answer->has_value()) answer = echo(large, stuck);
    echo("small", other);
    cluster.run_for(net::milliseconds(50));
  }
}

INSTANTIATE_TEST_SUITE_P(
    Ways, StuckLane,
    ::testing::Combine(::testing::Values(Party::Kind::kCaller, Party::Kind::kNode),
                       ::testing::Bool(), ::testing::Values(net::Lane::kControl, net::Lane::kBulk)),
    [](const ::testing::TestParamInfo<StuckWay>& way) {
      return std::string(std::get<0>(way.param) == Party::Kind::kNode ? "Node" : "Caller") +
             (std::get<1>(way.param) ? "Request" : "Reply") +
             (std::get<2>(way.param) == net::Lane::kControl ? "OnControl" : "OnBulk");
    });

}  // namespace
}  // namespace tarn::faults
