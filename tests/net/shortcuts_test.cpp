// Connections that nodes hand to their workers.
#include "net/shortcuts.hpp"

#include <poll.h>

#include "net/frame.hpp"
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

TEST_P(ShortcutTest, ANodeCountsWhatItsWorkerSendsOnceWhicheverWayItGoes) {
  constexpr Method kHalo = 608;
  constexpr std::uint64_t kCalls = 40;
  middle->serve(kHalo, [](const Caller&, const Buffer&, const Responder& respond) {
    respond(Payload{Buffer::copy_of(std::string(1000, 'x'))});
  });
  const auto call_many = [&] {
    for (std::uint64_t count = 0; count < kCalls / 2; ++count)
      ASSERT_TRUE(cluster.call(*low, text_request(worker_address(1), kHalo, "where")).ok());
  };
  call_many();
  earn_shortcut(*low, text_request(worker_address(1), kEcho));
  call_many();
  cluster.run_for(milliseconds(300));
  const auto halos_from = [&](int node) {
    return cluster.nodes[node]->sent()[TrafficKind::kHalos];
  };
  EXPECT_EQ(halos_from(0), kCalls * (sizeof(Header) + 5));
  EXPECT_EQ(halos_from(1), kCalls * (sizeof(Header) + 1000));
  EXPECT_EQ(halos_from(2), 0);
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
  cluster.nodes[1]->detach_worker(kProgram, {Code::kNoWorker, "it crashed"});
  EXPECT_THAT(cluster.await(answer), FailsWith(Code::kNoWorker, "it crashed"));
  EXPECT_EQ(cluster.orphaned_workers, 0);
}

TEST_P(ShortcutTest, AWorkerWhoseNodeIsPausedIsSilent) {
  earn_shortcut(*low, text_request(worker_address(1), kEcho));
  const Answer answer = cluster.hold(*low, worker_address(1), {milliseconds(300)});
  cluster.pause(*cluster.nodes[1]);
  EXPECT_THAT(cluster.await(answer), FailsWith(Code::kUnreachable, "silent"));
}

TEST_P(ShortcutTest, CallsOnOneThatStallsGoThroughTheNodes) {
  // This worker never takes up the connections that its node hands to it.
  WorkerSockets sockets = cluster.attach(2);
  auto unused = make_worker_sockets();
  ASSERT_TRUE(unused.ok());
  std::swap(sockets.handover, unused->second.handover);
  const auto high =
      make_worker_transport(cluster.loop, worker_address(2), std::move(sockets), [] {});
  high->serve(kEcho, [](const Caller&, const Buffer& bytes, const Responder& respond) {
    respond(Payload{bytes});
  });
  pollfd handed{.fd = unused->second.handover.get(), .events = POLLIN};
  for (int calls_since = 0; calls_since < 10; calls_since += ::poll(&handed, 1, 0))
    ASSERT_EQ(text_of(cluster.call(*low, bulk_echo(2))), "hello");
}

INSTANTIATE_TEST_SUITE_P(Encryption, ShortcutTest, ::testing::Bool());

// How many such calls it takes, from now, to have a shortcut dialled.
class ShortcutPrice : public ::testing::Test {
 protected:
  int calls_to_earn(const Request& request) {
    int calls = 0;
    for (dialled = false; !dialled && calls < 1000; ++calls) shortcuts.count(request.to, request);
    return calls;
  }

  bool dialled = false;
  Shortcuts shortcuts{[this](Address, Lane) { dialled = true; }};
};

TEST_F(ShortcutPrice, IsOneBulkCallOrEightSmallOnes) {
  EXPECT_EQ(calls_to_earn(bulk_echo(1)), 1);
  EXPECT_EQ(calls_to_earn(text_request(worker_address(1), kEcho)), 8);
}

TEST_F(ShortcutPrice, DoublesWithEachRefusalAndFallsAgain) {
  for (int refusal = 0; refusal < 20; ++refusal) shortcuts.refused();
  for (const int calls : {256, 16, 4, 2, 1}) {
    EXPECT_EQ(calls_to_earn(bulk_echo(1)), calls);
    shortcuts.tidy();
  }
}

TEST(Shortcuts, ANodeGivesAsManyAsItsMemoryAllowsAndTakesThemBackWhenIdle) {
  constexpr std::ptrdiff_t kShortcuts = 130;
  TestCluster cluster(144);
  cluster.nodes[0].reset();
  cluster.config.memory_bytes = kShortcuts << 20;
  cluster.start_node(0, cluster.loop);
  std::vector<std::unique_ptr<Transport>> workers;
  for (std::size_t node = 0; node <= 140; ++node) workers.push_back(cluster.worker(node));
  const auto call_all = [&](bool workers_too) {
    for (std::size_t node = 1; node <= 140; ++node) {
      Request request = bulk_echo(node);
      if (!workers_too) request.to.program = {};
      ASSERT_TRUE(cluster.call(*workers[0], request).ok());
    }
    cluster.run_for(milliseconds(100));
  };
  call_all(false);
  const auto before = open_files();
  call_all(true);
  cluster.run_until([&] { return open_files() == before + 2 * kShortcuts; });
  cluster.run_until([&] { return open_files() == before; });
  // Up to ten were refused. Two tidyings have passed since, which leave a price of at most 4 calls.
  for (int call = 0; call < 4; ++call) call_all(true);
  cluster.run_until([&] { return open_files() == before + 2 * kShortcuts; });
}

}  // namespace
}  // namespace tarn::net
