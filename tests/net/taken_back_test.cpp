// What becomes of a node's connections when it is no longer set aside.
#include <netinet/in.h>

#include "test_cluster.hpp"

namespace tarn::net {
namespace {

class TakenBack : public testing::Test {
 protected:
  static constexpr NodeId kSlow{1};

  // As BBR does by itself to a connection that has been through a very slow link.
  static void pace_open_connections() {
    const unsigned bytes_per_second = 10'000;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      const int file = std::stoi(entry.path().filename());
      sockaddr peer{};
      socklen_t size = sizeof peer;
      if (getpeername(file, &peer, &size) != 0 || peer.sa_family != AF_INET) continue;
      ASSERT_EQ(setsockopt(file, SOL_SOCKET, SO_MAX_PACING_RATE, &bytes_per_second,
                           sizeof bytes_per_second),
                0);
    }
  }

  Answer hold(Transport& from, std::size_t node, Lane lane) {
    const std::size_t before = cluster_.held.size();
    Answer answer = TestCluster::begin(from, text_request(node_address(node), kHold, "", lane));
    cluster_.run_until([&] { return cluster_.held.size() > before; });
    return answer;
  }

  void answer_all() {
    for (const Responder& respond : cluster_.held) respond(Payload{});
  }

  // The old connection would take over ten minutes.
  void expect_new_connection(Transport& from, std::size_t node) {
    const std::string blob(8 << 20, 'x');
    EXPECT_TRUE(
        cluster_.call(from, text_request(node_address(node), kEcho, blob, Lane::kBulk)).ok());
  }

  TestCluster cluster_{3};
};

TEST_F(TakenBack, ItsPeerReplacesOnlyTheBulkConnectionToIt) {
  NodeTransport& peer = *cluster_.nodes[0];
  peer.set_avoided({kSlow});
  const Answer small = hold(peer, 1, Lane::kControl);
  const Answer transfer = hold(peer, 1, Lane::kBulk);
  const Answer elsewhere = hold(peer, 2, Lane::kBulk);
  pace_open_connections();
  peer.set_avoided({});
  answer_all();
  ASSERT_THAT(cluster_.await(transfer), FailsWith(Code::kUnreachable, "stayed slow"));
  EXPECT_TRUE(cluster_.await(small).ok());
  EXPECT_TRUE(cluster_.await(elsewhere).ok());
  expect_new_connection(peer, 1);
}

TEST_F(TakenBack, ItReplacesItsOwnConnectionsAndThePeerLearnsOfIt) {
  cluster_.nodes[1]->set_avoided({kSlow});
  const Answer transfer = hold(*cluster_.nodes[0], 1, Lane::kBulk);
  pace_open_connections();
  cluster_.nodes[1]->set_avoided({});
  answer_all();
  ASSERT_EQ(cluster_.await(transfer).code(), Code::kUnreachable);
  expect_new_connection(*cluster_.nodes[0], 1);
}

TEST_F(TakenBack, AClientReplacesItsConnectionToo) {
  const auto client = cluster_.client();
  client->set_avoided({kSlow});
  const Answer transfer = hold(*client, 1, Lane::kBulk);
  pace_open_connections();
  client->set_avoided({});
  answer_all();
  ASSERT_THAT(cluster_.await(transfer), FailsWith(Code::kUnreachable, "stayed slow"));
  expect_new_connection(*client, 1);
}

TEST_F(TakenBack, SoundConnectionsAreKeptAndSoAreThoseOfANodeThatStaysAside) {
  NodeTransport& peer = *cluster_.nodes[0];
  peer.set_avoided({kSlow, NodeId{2}});
  const Answer aside = hold(peer, 2, Lane::kBulk);
  pace_open_connections();
  const Answer sound = hold(peer, 1, Lane::kBulk);
  peer.set_avoided({NodeId{2}});
  answer_all();
  EXPECT_TRUE(cluster_.await(aside).ok());
  EXPECT_TRUE(cluster_.await(sound).ok());
}

}  // namespace
}  // namespace tarn::net
