// The grid and the tree, in clusters large enough to have them.
#include "net/config/ranks.hpp"
#include "net/frame.hpp"
#include "net/grid.hpp"
#include "net/test_cluster.hpp"
#include "net/tree.hpp"
#include "simworld/world.hpp"

namespace tarn::net {
namespace {

constexpr std::size_t kNodes = 81;  // A grid of 9 by 9.

std::vector<Request> one_for_each(std::size_t nodes, Method method = kEcho) {
  std::vector<Request> requests;
  requests.reserve(nodes);
  for (std::size_t node = 0; node < nodes; ++node) {
    requests.push_back(text_request(node_address(node), method, std::to_string(node)));
  }
  return requests;
}

std::vector<Result<Buffer>> call_each(TestCluster& cluster, Transport& from,
                                      std::vector<Request> requests, CallOptions options) {
  std::vector<Result<Buffer>> results(requests.size(), Buffer());
  std::set<std::size_t> answered;
  from.call_each(std::move(requests), options, [&](std::size_t position, Result<Buffer> result) {
    EXPECT_TRUE(answered.insert(position).second);
    results.at(position) = std::move(result);
  });
  cluster.run_until([&] { return answered.size() == results.size(); });
  return results;
}

void expect_all_but(const std::set<std::size_t>& unreachable,
                    const std::vector<Result<Buffer>>& results) {
  for (std::size_t node = 0; node < results.size(); ++node) {
    if (unreachable.contains(node)) {
      EXPECT_THAT(results[node], FailsWith(Code::kUnreachable, fmt::format("node {} ", node)));
    } else {
      EXPECT_EQ(text_of(results[node]), std::to_string(node));
    }
  }
}

bool has_sent(const std::unique_ptr<NodeTransport>& node) {
  return node && node->sent().bytes != Traffic{}.bytes;
}

TEST(Grid, EveryRouteIsShortAndNeighboursAreFew) {
  for (const std::size_t nodes : {65, 82, 289, 290, 400, 401, 1000, 1001}) {
    const Grid grid(nodes);
    for (std::size_t from = 0; from < nodes; ++from) {
      std::set<std::size_t> neighbours;
      for (std::size_t to = 0; to < nodes; ++to) {
        for (const std::size_t step : grid.steps(from, to)) neighbours.insert(step);
        int length = 0;
        for (std::size_t at = from; at != to; at = grid.steps(at, to).at(0)) ASSERT_LE(++length, 3);
      }
      ASSERT_LE(neighbours.size(), 38) << nodes;
      ASSERT_LT(*neighbours.rbegin(), nodes);
    }
  }
}

TEST(Grid, RanksAreRightWhicheverNodesHaveLeft) {
  constexpr std::uint32_t kIds = 8;
  for (unsigned present = 0; present < 1U << kIds; ++present) {
    std::vector<config::Node> nodes;
    std::array<std::optional<std::size_t>, kIds + 1> ranks;
    for (std::uint32_t id = 0; id < kIds; ++id) {
      if ((present >> id & 1) == 0) continue;
      ranks.at(id) = nodes.size();
      nodes.push_back({.id = NodeId{id}});
    }
    for (std::uint32_t id = 0; id <= kIds; ++id)
      ASSERT_EQ(config::rank_in(nodes, NodeId{id}), ranks.at(id)) << present;
  }
}

TEST(Grid, SmallClustersHaveNoRelays) {
  EXPECT_FALSE(Grid(64).has_relays());
  EXPECT_TRUE(Grid(65).has_relays());
}

TEST(Routing, NodesThatDialEachOtherEndUpSharingOneConnection) {
  TestCluster cluster(3);
  const auto before = open_files();
  const Answer there = TestCluster::begin(*cluster.nodes[0], text_request(node_address(1), kEcho));
  const Answer back = TestCluster::begin(*cluster.nodes[1], text_request(node_address(0), kEcho));
  EXPECT_TRUE(cluster.await(there).ok());
  EXPECT_TRUE(cluster.await(back).ok());
  cluster.run_until([&] { return open_files() == before + 2; });
  EXPECT_TRUE(cluster.call(*cluster.nodes[1], text_request(node_address(0), kEcho)).ok());
  EXPECT_EQ(open_files(), before + 2);
}

TEST(Routing, AllReachAllOverFewConnections) {
  TestCluster cluster(kNodes);
  const auto before = open_files();
  for (const auto& node : cluster.nodes) {
    std::vector<Answer> answers;
    for (const Request& request : one_for_each(kNodes)) {
      answers.push_back(TestCluster::begin(*node, request));
    }
    for (std::size_t to = 0; to < kNodes; ++to) {
      ASSERT_EQ(text_of(cluster.await(answers[to])), std::to_string(to));
    }
  }
  cluster.run_until([&] { return open_files() - before <= std::ptrdiff_t{kNodes} * 16; });
}

TEST(Routing, TheCallerSurvivesRelays) {
  TestCluster cluster(kNodes);
  const auto first = cluster.worker(0);
  const auto second = cluster.worker(80);
  EXPECT_EQ(cluster.caller_seen(*first, worker_address(80)).address, worker_address(0));
}

TEST(Routing, BlobTrafficGoesDirectAndItsConnectionClosesWhenIdle) {
  TestCluster cluster(kNodes);
  const auto before = open_files();
  EXPECT_TRUE(cluster.call(*cluster.nodes[0], text_request(node_address(80), kDirectEcho)).ok());
  EXPECT_EQ(open_files(), before + 2);
  cluster.run_until([&] { return open_files() == before; });
  EXPECT_TRUE(cluster.call(*cluster.nodes[0], text_request(node_address(80), kDirectEcho)).ok());
}

// Nodes 8 and 72 are the two relays between 0 and 80.
TEST(Routing, CallsGoRoundPausedRelays) {
  TestCluster cluster(kNodes, {}, {8, 72});
  const Request request = text_request(node_address(80), kEcho);
  cluster.pause(*cluster.nodes[8]);
  EXPECT_EQ(text_of(cluster.call(*cluster.nodes[0], request)), "hello");
  cluster.pause(*cluster.nodes[72]);
  EXPECT_EQ(text_of(cluster.call(*cluster.nodes[0], request)), "hello");
}

TEST(Routing, ANodeWhoseRelaysAreAllLostIsNotCalledDirectly) {
  TestCluster cluster(kNodes);
  for (const std::size_t relay : {8, 72}) cluster.nodes[relay].reset();
  const Answer answer = cluster.hold(*cluster.nodes[0], node_address(80));
  EXPECT_GT(std::count_if(cluster.nodes.begin() + 1, cluster.nodes.end() - 1, has_sent), 0);
  cluster.held.back()(Payload{Buffer::copy_of("round")});
  EXPECT_EQ(text_of(cluster.await(answer)), "round");
}

TEST(Routing, ASilentNodeIsSoughtMostlyThroughItsOwnNeighbours) {
  TestCluster cluster(kNodes, {}, {0});
  const std::vector<std::size_t> neighbours = Grid(kNodes).neighbours(0);
  cluster.pause(*cluster.nodes[0]);
  for (const std::size_t node : neighbours)
    cluster.nodes[node]->send(text_request(node_address(0), kEcho));
  cluster.run_until([&] {
    return std::ranges::none_of(
        neighbours, [&](std::size_t node) { return cluster.nodes[node]->unreachable().empty(); });
  });
  cluster.run_for(milliseconds(100));
  EXPECT_LT(std::ranges::count_if(cluster.nodes, has_sent), 2 * std::ssize(neighbours) - 4);
}

TEST(Routing, ThoseThatHelpToSeekALostNodeDoNotSeekItThemselves) {
  TestCluster cluster(kNodes);
  cluster.nodes[0].reset();
  cluster.run_until([&] {
    cluster.nodes[1]->send(text_request(node_address(0), kEcho));
    return std::ranges::count_if(cluster.nodes, has_sent) > 3;
  });
  for (std::size_t node = 2; node < kNodes; ++node)
    EXPECT_TRUE(cluster.nodes[node]->unreachable().empty()) << node;
}

TEST(Routing, MessagesGoRoundAPausedRelay) {
  TestCluster cluster(kNodes, {}, {8});
  cluster.pause(*cluster.nodes[8]);
  cluster.run_until([&] {
    cluster.nodes[0]->send(text_request(node_address(80), kEcho));
    return cluster.echoes > 0;
  });
}

TEST(Routing, ARelayThatIsDoubtedIsFoundOutBeforeAnyCallWaitsForIt) {
  TestCluster cluster(kNodes, {}, {8});
  cluster.pause(*cluster.nodes[8]);
  const auto client = cluster.client();
  EXPECT_TRUE(cluster.call(*client, request(node_address(0), DoubtRelay{NodeId{8}})).ok());
  cluster.run_until([&] { return !cluster.nodes[0]->unreachable().empty(); });
  EXPECT_EQ(cluster.nodes[0]->unreachable().front().node, NodeId{8});
  cluster.resume(*cluster.nodes[8]);
  cluster.run_until([&] { return cluster.nodes[0]->unreachable().empty(); });
}

TEST(Routing, ADoubtIsPassedOnToAllOfTheRelaysNeighbours) {
  TestCluster cluster(kNodes, {}, {8});
  cluster.pause(*cluster.nodes[8]);
  const auto client = cluster.client();
  client->send(request(node_address(72), DoubtRelay{NodeId{8}}));
  std::vector<std::size_t> unwarned = Grid(kNodes).neighbours(8);
  cluster.run_until([&] {
    std::erase_if(unwarned,
                  [&](std::size_t node) { return !cluster.nodes[node]->unreachable().empty(); });
    return unwarned.empty();
  });
}

TEST(Routing, ACallOutlivesItsRelay) {
  TestCluster cluster(kNodes);
  const Answer answer = cluster.hold(*cluster.nodes[0], node_address(80));
  cluster.nodes[8].reset();
  cluster.run_until([&] { return cluster.held.size() == 2; });
  cluster.held[1](Payload{Buffer::copy_of("again")});
  EXPECT_EQ(text_of(cluster.await(answer)), "again");
}

TEST(Routing, ALostDestinationIsNamedAndNotItsRelay) {
  TestCluster cluster(kNodes, {}, {79});
  cluster.nodes[80].reset();
  cluster.pause(*cluster.nodes[79]);
  EXPECT_THAT(cluster.call(*cluster.nodes[0], text_request(node_address(80), kEcho)),
              FailsWith(Code::kUnreachable, "node 80 "));
  EXPECT_THAT(cluster.call(*cluster.nodes[0], text_request(node_address(79), kEcho), {}),
              FailsWith(Code::kUnreachable, "node 79 "));
}

TEST(Tree, AClientCallsManyNodesOverFewConnections) {
  TestCluster cluster(kNodes);
  std::size_t connections = 0;
  for (const auto& node : cluster.nodes) node->on_client_closed([&](auto&) { ++connections; });
  expect_all_but({}, call_each(cluster, *cluster.client(), one_for_each(kNodes), kPatient));
  cluster.run_until([&] { return connections >= kMaxBranches; });
  cluster.run_for(milliseconds(20));
  EXPECT_EQ(connections, kMaxBranches);
}

TEST(Tree, LeavesSeeTheFirstCaller) {
  TestCluster cluster(kNodes);
  for (const auto& result :
       call_each(cluster, *cluster.client("ada"), one_for_each(kNodes, kWhoCalls), kPatient)) {
    EXPECT_EQ(parse<Caller>(result)->user, "ada");
  }
}

// Nodes 0, 2 and 78 lead branches, and 79 is next in line.
TEST(Tree, BranchesGoRoundPausedAndDeadRelays) {
  TestCluster cluster(kNodes, {}, {0, 5, 78, 79});
  for (const std::size_t node : {0, 5, 78, 79}) cluster.pause(*cluster.nodes[node]);
  cluster.nodes[2].reset();
  expect_all_but({0, 2, 5, 78, 79},
                 call_each(cluster, *cluster.client(), one_for_each(kNodes), {seconds(2)}));
}

// In simulated time, since on a busy machine any leaf may be late.
TEST(Tree, ATimeoutFailsOnlyTheLeavesThatAreLate) {
  sim::World world(1);
  world.network().latency = milliseconds(20);
  const auto calls_of = [](sim::Process& process) -> CallFunction {
    return std::bind_front(&sim::Process::call, &process);
  };
  for (std::size_t index = 0; index < kNodes; ++index) {
    sim::Process& node = world.start_node(node_address(index).node);
    node.serve(kEcho, [](const Caller&, const Buffer& bytes, const Responder& respond) {
      respond(Payload{bytes});
    });
    node.serve(kBranch, [&node, calls_of](const Caller&, Buffer bytes, Responder respond) {
      serve_branch(node, calls_of(node), std::move(bytes), std::move(respond));
    });
    if (index == 0 || index == 5) node.pause();
  }
  sim::Process& client = world.start_client();
  std::vector<Result<Buffer>> results(kNodes, Buffer());
  std::set<std::size_t> answered;
  call_through_tree(client, calls_of(client), one_for_each(kNodes), {seconds(60), seconds(3)},
                    [&](std::size_t position, Result<Buffer> result) {
                      EXPECT_TRUE(answered.insert(position).second);
                      results.at(position) = std::move(result);
                    });
  world.run_for(seconds(4));
  expect_all_but({0, 5}, results);
}

TEST(Tree, ASharedBufferIsSentOnceToEachBranchAtAnyDepth) {
  EventLoop loop;
  const Buffer shared = Buffer::adopt(std::string(100'000, 's'));
  std::vector<Request> requests = one_for_each(5000);
  for (Request& request : requests) request.payload.push_back(shared);
  const CallFunction network = [&](const Request& request, CallOptions, Done<Buffer> done) {
    EXPECT_LT(size_of(request.payload), 2 * shared.size());
    const Buffer bytes = flatten(request.payload);
    if (request.method == kEcho) return done(bytes.slice(0, bytes.size() - shared.size()));
    serve_branch(loop, network, bytes, [done](Result<Payload> reply) { done(flatten(*reply)); });
  };
  std::vector<Result<Buffer>> results(requests.size(), Buffer());
  call_through_tree(loop, network, requests, {}, [&](std::size_t position, Result<Buffer> result) {
    results[position] = Buffer::copy_of(result->bytes());
  });
  expect_all_but({}, results);
}

}  // namespace
}  // namespace tarn::net
