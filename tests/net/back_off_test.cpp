#include "net/back_off.hpp"

#include <random>

#include "net/test_cluster.hpp"

namespace tarn::net {
namespace {

TEST(BackOff, SpacesAttemptsOutSlowlyAndNeverByOverHalfASecond) {
  std::mt19937_64 random(1);
  BackOff back_off;
  std::vector<Time> attempts;
  for (Time now; now < Time{} + seconds(60); now += milliseconds(1)) {
    if (!back_off.check(now).ok()) continue;
    attempts.push_back(now);
    back_off.note_failure({Code::kUnreachable}, now, random());
  }
  EXPECT_LT(attempts.size(), 200);
  EXPECT_LT(attempts.at(6), Time{} + milliseconds(100));
  std::set<Duration> pauses;
  for (std::size_t k = 100; k < attempts.size(); ++k) pauses.insert(attempts[k] - attempts[k - 1]);
  ASSERT_GT(pauses.size(), 10);
  EXPECT_LE(*pauses.rbegin(), milliseconds(500));
}

TEST(BackOff, EndsWhenThePeerCalls) {
  TestCluster cluster(2);
  cluster.nodes[1].reset();
  const Request request = text_request(node_address(1), kEcho);
  for (int k = 0; k < 1000; ++k) {
    ASSERT_THAT(cluster.call(*cluster.nodes[0], request),
                FailsWith(Code::kUnreachable, "Connection refused"));
  }
  cluster.start_node(1, cluster.loop);
  EXPECT_EQ(text_of(cluster.call(*cluster.nodes[1], text_request(node_address(0), kEcho))),
            "hello");
  EXPECT_EQ(text_of(cluster.call(*cluster.nodes[0], request)), "hello");
}

}  // namespace
}  // namespace tarn::net
