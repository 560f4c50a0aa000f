// Connections that nodes hand to their workers.
#include "net/test_cluster.hpp"

namespace tarn::net {
namespace {

constexpr CallOptions kBriefly{.patience = seconds(60), .timeout = milliseconds(200)};

Request bulk_echo(std::size_t node) {
  return text_request(worker_address(node), kEcho, "hello", Lane::kBulk);
}

// The parameter says whether connections are encrypted. Node 1 can be paused.
class ShortcutTest : public ::testing::TestWithParam<bool> {
 protected:
  // Calls until a call gets through while node 1 is paused.
  void earn_shortcut(Transport& from, const Request& request) {
    for (bool earned = false; !earned;) {
      for (int count = 0; count < 20; ++count) ASSERT_TRUE(cluster.call(from, request).ok());
      earned = passes_paused_node(from, request);
    }
  }

  bool passes_paused_node(Transport& from, const Request& request) {
    cluster.pause(*cluster.nodes[1]);
    const bool passed = cluster.call(from, request, kBriefly).ok();
    cluster.resume(*cluster.nodes[1]);
    return passed;
  }

  TestCluster cluster{3, {.encrypt_loopback = GetParam()}, {1}};
  std::unique_ptr<Transport> low = cluster.worker(0);
  std::unique_ptr<Transport> middle = cluster.worker(1);
};

TEST_P(ShortcutTest, EitherWorkerEarnsOneAndTheNodesStillSayWhoCalls) {
  const auto high = cluster.worker(2);
  earn_shortcut(*low, text_request(worker_address(1), kEcho));
  earn_shortcut(*high, text_request(worker_address(1), kEcho));
  cluster.pause(*cluster.nodes[1]);
  for (const auto& [from, node, to] :
       {std::tuple(low.get(), 0, 1), {middle.get(), 1, 0}, {high.get(), 2, 1}}) {
    const Caller caller = cluster.caller_seen(*from, worker_address(to));
    EXPECT_EQ(caller.role, Caller::Role::kWorker);
    EXPECT_EQ(caller.user, "ada");
    EXPECT_EQ(caller.address, worker_address(node));
  }
}

TEST_P(ShortcutTest, AClientEarnsOneOnlyToItsUsersWorker) {
  const Request request = text_request(worker_address(1), kEcho);
  const auto ada = cluster.client("ada");
  earn_shortcut(*ada, request);
  EXPECT_EQ(cluster.caller_seen(*ada, worker_address(1)).role, Caller::Role::kClient);
  const auto bob = cluster.client("bob");
  for (int count = 0; count < 50; ++count) {
    ASSERT_THAT(cluster.call(*bob, request), FailsWith(Code::kDenied, "another user"));
  }
}

TEST_P(ShortcutTest, TheOperatorsWorkerSharesNoneWithAUsers) {
  low = cluster.worker(0, nullptr, "");
  for (int count = 0; count < 50; ++count) ASSERT_TRUE(cluster.call(*low, bulk_echo(1)).ok());
  EXPECT_FALSE(passes_paused_node(*low, bulk_echo(1)));
  EXPECT_THAT(cluster.call(*middle, bulk_echo(0)), FailsWith(Code::kDenied, "another user"));
}

TEST_P(ShortcutTest, ACallToAWorkerThatEndsLearnsWhyFromItsNode) {
  earn_shortcut(*low, text_request(worker_address(1), kEcho));
  const Answer answer = cluster.hold(*low, worker_address(1));
  middle.reset();
  cluster.nodes[1]->detach_worker(kProgram, "it crashed");
  EXPECT_THAT(cluster.await(answer), FailsWith(Code::kNoWorker, "it crashed"));
  EXPECT_EQ(cluster.orphaned_workers, 0);
}

TEST_P(ShortcutTest, AWorkerWhoseNodeIsPausedIsSilent) {
  earn_shortcut(*low, text_request(worker_address(1), kEcho));
  const Answer answer = cluster.hold(*low, worker_address(1), {milliseconds(300)});
  cluster.pause(*cluster.nodes[1]);
  EXPECT_THAT(cluster.await(answer), FailsWith(Code::kUnreachable, "silent"));
}

INSTANTIATE_TEST_SUITE_P(Encryption, ShortcutTest, ::testing::Bool());

TEST(Shortcuts, ANodeInAGridGivesFewAndTakesThemBackWhenIdle) {
  constexpr std::ptrdiff_t kShortcuts = 50;  // Beside 32 connections to neighbours, and 14 kept.
  TestCluster cluster(81);
  std::vector<std::unique_ptr<Transport>> workers;
  for (std::size_t node = 0; node <= 60; ++node) workers.push_back(cluster.worker(node));
  const auto call_all = [&](bool workers_too) {
    for (std::size_t node = 1; node <= 60; ++node) {
      Request request = bulk_echo(node);
      if (!workers_too) request.to.program = {};
      ASSERT_TRUE(cluster.call(*workers[0], request).ok());
    }
    cluster.run_for(milliseconds(100));
  };
  call_all(false);
  const auto before = open_files();
  for (int round = 0; round < 2; ++round) {
    // On a slow machine, the counts that earn a shortcut can lapse in the middle of one round.
    for (int calls = 0; open_files() < before + 2 * kShortcuts; ++calls) {
      ASSERT_LT(calls, 100);
      call_all(true);
    }
    call_all(true);
    cluster.run_until([&] { return open_files() == before + 2 * kShortcuts; });
    if (round == 0) cluster.run_until([&] { return open_files() == before; });
  }
}

}  // namespace
}  // namespace tarn::net
