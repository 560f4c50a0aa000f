// Calls between clients, nodes and workers, with and without TLS.
#include <algorithm>
#include <deque>
#include <random>

#include "net/test_cluster.hpp"

namespace tarn::net {
namespace {

// Whether traffic is encrypted, and the cores of the processes: with many, movers carry bulk data.
class CallsTest : public testing::TestWithParam<std::tuple<bool, unsigned>> {
 protected:
  TestCluster cluster{
      3, {.encrypt_loopback = std::get<bool>(GetParam())}, {2}, std::get<unsigned>(GetParam())};
  std::unique_ptr<ClientTransport> client = cluster.client("ada");
};

INSTANTIATE_TEST_SUITE_P(Ways, CallsTest,
                         testing::Combine(testing::Bool(), testing::Values(1U, 8U)));

Buffer random_bytes(std::size_t size, std::mt19937_64& random) {
  std::vector<std::uint64_t> words(size / 8 + 1);
  std::ranges::generate(words, std::ref(random));
  return Buffer::adopt(std::move(words)).slice(0, size);
}

// A payload of many mebibytes that takes the memory of one.
Payload repeated_mebibytes(std::size_t count) {
  Payload payload(count, Buffer::adopt(std::string(1 << 20, 'x')));
  return payload;
}

TEST_P(CallsTest, EveryoneReachesEveryAddress) {
  const auto first = cluster.worker(0);
  const auto second = cluster.worker(1);
  for (Transport* from :
       std::vector<Transport*>{client.get(), cluster.nodes[0].get(), first.get()}) {
    for (const Address to :
         {node_address(0), node_address(1), worker_address(0), worker_address(1)}) {
      for (const Lane lane : {Lane::kControl, Lane::kBulk}) {
        EXPECT_EQ(text_of(cluster.call(*from, text_request(to, kEcho, "hi", lane))), "hi");
      }
    }
  }
}

TEST_P(CallsTest, PayloadsOfAllSizesArriveWholeWhenManyAreInFlight) {
  const auto first = cluster.worker(0);
  const auto second = cluster.worker(1);
  std::mt19937_64 random(1);
  std::vector<std::pair<Buffer, Answer>> calls;
  for (int count = 0; count < 400; ++count) {
    Payload payload;
    for (auto pieces = random() % 4; pieces > 0; --pieces) {
      payload.push_back(random_bytes(random() % (std::size_t{1} << random() % 22), random));
    }
    const Request request{worker_address(1), kEcho, static_cast<Lane>(count % 2), payload};
    calls.emplace_back(flatten(payload), TestCluster::begin(*first, request));
  }
  for (const auto& [sent, answer] : calls) {
    const auto reply = cluster.await(answer);
    EXPECT_TRUE(reply.ok() && *reply == sent) << sent.size() << reply.status().message;
  }
}

TEST_P(CallsTest, APayloadMayHaveThousandsOfPieces) {
  const Payload payload(5000, Buffer::copy_of("abc"));
  EXPECT_EQ(text_of(cluster.call(*client, {node_address(0), kEcho, Lane::kBulk, payload})),
            flatten(payload).text());
}

TEST_P(CallsTest, HandlersLearnWhoCalls) {
  const auto first = cluster.worker(0);
  const auto second = cluster.worker(1);
  const Caller a_client = cluster.caller_seen(*client, worker_address(1));
  EXPECT_EQ(a_client.role, Caller::Role::kClient);
  EXPECT_EQ(a_client.user, "ada");
  EXPECT_NE(a_client.client, 0);
  const Caller a_worker = cluster.caller_seen(*first, worker_address(1));
  EXPECT_EQ(a_worker.role, Caller::Role::kWorker);
  EXPECT_EQ(a_worker.user, "ada");
  EXPECT_EQ(a_worker.address, worker_address(0));
  const Caller a_node = cluster.caller_seen(*cluster.nodes[1], node_address(0));
  EXPECT_EQ(a_node.role, Caller::Role::kNode);
  EXPECT_EQ(a_node.address, node_address(1));
}

TEST_P(CallsTest, FaultsComeBack) {
  const Answer answer = cluster.hold(*client, node_address(0));
  cluster.held[0](Status{Code::kConflict, "it changed"});
  EXPECT_THAT(cluster.await(answer), FailsWith(Code::kConflict, "it changed"));
  EXPECT_THAT(cluster.call(*client, text_request(node_address(0), 699)),
              FailsWith(Code::kInvalid, "method 699"));
  EXPECT_THAT(cluster.call(*client, text_request(node_address(9), kEcho)),
              FailsWith(Code::kUnreachable, "no node 9"));
}

TEST_P(CallsTest, OneWayMessagesArrive) {
  const auto first = cluster.worker(0);
  const auto second = cluster.worker(1);
  first->send(text_request(worker_address(1), kEcho));
  client->send(text_request(node_address(1), kEcho));
  cluster.nodes[0]->send(text_request(node_address(0), kEcho));
  cluster.run_until([&] { return cluster.echoes >= 3; });
  EXPECT_EQ(cluster.echoes, 3);
}

TEST_P(CallsTest, OversizedMessagesAreRefused) {
  EXPECT_THAT(
      cluster.call(*client, {node_address(0), kEcho, Lane::kBulk, repeated_mebibytes(1025)}),
      FailsWith(Code::kLimit, "1 GiB"));
  const Answer answer = cluster.hold(*client, node_address(0));
  cluster.held[0](repeated_mebibytes(1025));
  EXPECT_THAT(cluster.await(answer), FailsWith(Code::kLimit, "1 GiB"));
}

TEST_P(CallsTest, AFullQueueFailsCalls) {
  cluster.pause(*cluster.nodes[2]);
  const Request large{node_address(2), kEcho, Lane::kBulk, repeated_mebibytes(600)};
  TestCluster::begin(*client, large);
  TestCluster::begin(*client, large);
  EXPECT_THAT(cluster.call(*client, large), FailsWith(Code::kUnreachable, "behind"));
}

TEST_P(CallsTest, ControlTrafficOvertakesBulk) {
  for (const Lane lane : {Lane::kControl, Lane::kBulk}) {
    ASSERT_TRUE(cluster.call(*client, text_request(node_address(0), kEcho, "", lane)).ok());
  }
  const Answer bulk =
      TestCluster::begin(*client, {node_address(0), kEcho, Lane::kBulk, repeated_mebibytes(128)});
  EXPECT_TRUE(cluster.call(*client, text_request(node_address(0), kEcho)).ok());
  EXPECT_FALSE(bulk->has_value());
  EXPECT_TRUE(cluster.await(bulk).ok());
}

TEST_P(CallsTest, ALargeRequestToAWorkerHoldsUpNoControlTraffic) {
  const auto worker = cluster.worker(0);
  const Answer large = TestCluster::begin(
      *client, {worker_address(0), kWhoCalls, Lane::kControl, repeated_mebibytes(64)});
  EXPECT_TRUE(cluster.call(*client, text_request(node_address(0), kEcho)).ok());
  EXPECT_TRUE(cluster.call(*client, text_request(worker_address(0), kEcho)).ok());
  EXPECT_FALSE(large->has_value());
  EXPECT_TRUE(cluster.await(large).ok());
}

TEST_P(CallsTest, ANodeReadsUploadsOnlyAsFastAsItAnswersThem) {
  cluster.nodes[0].reset();
  cluster.config.memory_bytes = 128 << 20;
  cluster.start_node(0, cluster.loop);
  std::deque<Responder> uploads;
  cluster.nodes[0]->serve(kDirectEcho, [&](const Caller&, const Buffer&, Responder respond) {
    uploads.push_back(std::move(respond));
  });
  const auto worker = cluster.worker(0);
  std::vector<Answer> answers;
  for (Transport* from : std::vector<Transport*>{client.get(), worker.get()}) {
    for (int count = 0; count < 20; ++count) {
      answers.push_back(TestCluster::begin(
          *from, {node_address(0), kDirectEcho, Lane::kBulk, repeated_mebibytes(1)}));
    }
  }
  cluster.run_until([&] { return uploads.size() >= 8; });
  cluster.run_for(milliseconds(100));
  EXPECT_LE(uploads.size(), 10);
  EXPECT_TRUE(cluster.call(*client, text_request(worker_address(0), kEcho)).ok());
  for (std::size_t left = answers.size(); left > 0; --left, uploads.pop_front()) {
    cluster.run_until([&] { return !uploads.empty(); });
    uploads.front()(Payload{});
  }
  for (const Answer& answer : answers) EXPECT_TRUE(cluster.await(answer).ok());
}

TEST_P(CallsTest, AWorkerMayEndAmidBulkTraffic) {
  for (int round = 0; round < 20; ++round) {
    auto worker = cluster.worker(0);
    std::vector<Answer> answers(8);
    for (Answer& answer : answers) {
      answer = TestCluster::begin(*cluster.nodes[1],
                                  {worker_address(0), kEcho, Lane::kBulk, repeated_mebibytes(1)});
    }
    EXPECT_TRUE(cluster.await(answers[round % 4]).ok());
    if (round % 2 == 0) worker.reset();
    cluster.nodes[0]->detach_worker(kProgram, {Code::kNoWorker, "it was stopped"});
    for (const Answer& answer : answers) {
      const auto reply = cluster.await(answer);
      EXPECT_TRUE(reply.ok() ? reply->size() == 1 << 20 : reply.code() == Code::kNoWorker);
    }
  }
}

TEST_P(CallsTest, AStoppedNodeIsNamedAndIsReachedOnceItReturns) {
  const auto worker = cluster.worker(0);
  const Answer direct = cluster.hold(*client, node_address(1));
  const Answer forwarded = cluster.hold(*worker, node_address(1));
  cluster.nodes[1].reset();
  const auto name = fmt::format("node 1 at 127.0.0.1:{}", cluster.config.nodes[1].port);
  EXPECT_THAT(cluster.await(direct), FailsWith(Code::kUnreachable, name));
  EXPECT_THAT(cluster.await(forwarded), FailsWith(Code::kUnreachable, name));
  EXPECT_THAT(cluster.call(*client, text_request(node_address(1), kEcho)),
              FailsWith(Code::kUnreachable, name + ": Connection refused"));
  cluster.held[0](Payload{});

  cluster.start_node(1, cluster.loop);
  EXPECT_EQ(text_of(cluster.call(*worker, text_request(node_address(1), kEcho))), "hello");
}

TEST_P(CallsTest, ACallBetweenWorkersOutlastsTheirNodesConnection) {
  const auto from = cluster.worker(0);
  const auto to = cluster.worker(1);
  const Answer pending = cluster.hold(*from, worker_address(1));
  // A node closes its connections to one that it takes to have moved.
  std::vector<config::Node> moved = cluster.config.nodes;
  ++moved[0].port;
  cluster.nodes[1]->set_nodes(moved);
  cluster.run_until([&] { return pending->has_value() || cluster.held.size() == 2; });
  cluster.held.back()(Payload{});
  EXPECT_TRUE(cluster.await(pending).ok());
}

// Node 1 leaves from the middle of the list, and then from its end. It stays among the seeds.
TEST_P(CallsTest, TheNodeListCanChange) {
  const std::vector<config::Node>& all = cluster.config.nodes;
  for (const auto& rest : {std::vector{all[0], all[2]}, std::vector{all[0]}}) {
    const Answer pending = cluster.hold(*client, node_address(1));
    client->set_nodes(rest);
    EXPECT_THAT(cluster.await(pending), FailsWith(Code::kUnreachable, "left the cluster"));
    client->set_nodes(all);
    EXPECT_EQ(text_of(cluster.call(*client, text_request(node_address(1), kEcho))), "hello");
  }
}

TEST_P(CallsTest, OnlyTransfersAndCommitsThatAreUnderWayFailWhenTheirNodeIsSetAside) {
  const auto transfer = [&] {
    const std::size_t before = cluster.held.size();
    Answer answer =
        TestCluster::begin(*client, text_request(node_address(1), kHold, "", Lane::kBulk));
    cluster.run_until([&] { return cluster.held.size() > before; });
    return answer;
  };
  const Answer small = cluster.hold(*client, node_address(1));
  constexpr Method kPrepare = 305;
  cluster.nodes[1]->serve(kPrepare, [&](const Caller&, const Buffer&, Responder respond) {
    cluster.held.push_back(std::move(respond));
  });
  const Answer commit = TestCluster::begin(*client, text_request(node_address(1), kPrepare));
  cluster.run_until([&] { return cluster.held.size() == 2; });
  const Answer early = transfer();
  client->set_avoided({NodeId{1}});
  const Answer late = transfer();
  client->set_avoided({NodeId{1}, NodeId{2}});
  for (const Responder& respond : cluster.held) respond(Payload{});
  EXPECT_THAT(cluster.await(early), FailsWith(Code::kUnreachable, "set aside"));
  EXPECT_THAT(cluster.await(commit), FailsWith(Code::kUnreachable, "set aside"));
  EXPECT_TRUE(cluster.await(small).ok());
  EXPECT_TRUE(cluster.await(late).ok());
}

TEST_P(CallsTest, SeedsThatAreNewerThanTheNodeListCanBeCalled) {
  client->set_nodes({cluster.config.nodes[0]});
  EXPECT_EQ(text_of(cluster.call(*client, text_request(node_address(1), kEcho))), "hello");
}

TEST_P(CallsTest, HostsMayBeNames) {
  cluster.config.nodes[0].host = "localhost";
  client->set_nodes(cluster.config.nodes);
  EXPECT_EQ(text_of(cluster.call(*client, text_request(node_address(0), kEcho))), "hello");
}

TEST_P(CallsTest, ATakenPortIsReported) {
  const auto second = make_node_transport(cluster.loop, cluster.config, NodeId{0}, cluster.key);
  EXPECT_THAT(second.status().message, testing::HasSubstr("Address already in use"));
}

TEST_P(CallsTest, APausedNodeIsFoundAndServesWhenItResumes) {
  ASSERT_TRUE(cluster.call(*client, text_request(node_address(2), kEcho)).ok());
  cluster.pause(*cluster.nodes[2]);
  EXPECT_THAT(cluster.call(*client, text_request(node_address(2), kEcho), {milliseconds(100)}),
              FailsWith(Code::kUnreachable, "silent for 0.1 s"));
  cluster.resume(*cluster.nodes[2]);
  EXPECT_EQ(text_of(cluster.call(*client, text_request(node_address(2), kEcho, "new"))), "new");
}

TEST_P(CallsTest, APausedWorkerIsFoundThoughItsNodeAnswers) {
  const auto first = cluster.worker(0);
  const auto second = cluster.worker(1, &cluster.add_loop());
  cluster.pause(*second);
  EXPECT_THAT(cluster.call(*first, text_request(worker_address(1), kEcho), {milliseconds(100)}),
              FailsWith(Code::kUnreachable, "the worker on node 1 has been silent"));
}

TEST_P(CallsTest, ASlowHandlerIsNotSilentButATimeoutEndsIt) {
  const auto first = cluster.worker(0);
  const auto second = cluster.worker(1);
  const Answer slow = cluster.hold(*first, worker_address(1), {milliseconds(300)});
  EXPECT_THAT(
      cluster.call(*first, text_request(worker_address(1), kHold), {seconds(60), seconds(1)}),
      FailsWith(Code::kUnreachable, "in time"));
  cluster.held[0](Payload{Buffer::copy_of("late")});
  EXPECT_EQ(text_of(cluster.await(slow)), "late");
}

TEST_P(CallsTest, ACallersOwnPauseIsNotThePeersSilence) {
  Transport& caller = *cluster.nodes[2];
  const Answer answer = cluster.hold(caller, node_address(0), {milliseconds(300)});
  cluster.pause(caller);
  cluster.run_for(milliseconds(700));
  cluster.resume(caller);
  cluster.run_for(milliseconds(50));
  cluster.held[0](Payload{Buffer::copy_of("still here")});
  EXPECT_EQ(text_of(cluster.await(answer)), "still here");
}

TEST_P(CallsTest, CallsToACrashedWorkerGetTheReason) {
  EXPECT_THAT(cluster.call(*client, text_request(worker_address(1), kEcho)),
              FailsWith(Code::kNoWorker, "no worker on node 1"));
  auto worker = cluster.worker(1);
  const Answer pending = cluster.hold(*client, worker_address(1));
  worker.reset();
  cluster.run_for(milliseconds(2));
  cluster.nodes[1]->detach_worker(kProgram, {Code::kNoWorker, "it crashed"});
  EXPECT_THAT(cluster.await(pending), FailsWith(Code::kNoWorker, "it crashed"));
  EXPECT_THAT(cluster.call(*client, text_request(worker_address(1), kEcho)),
              FailsWith(Code::kNoWorker, "it crashed"));
  worker = cluster.worker(1);
  EXPECT_EQ(text_of(cluster.call(*client, text_request(worker_address(1), kEcho))), "hello");
}

TEST_P(CallsTest, CallsToAVanishedWorkerFailWithoutBeingTold) {
  auto worker = cluster.worker(1);
  const Answer pending = cluster.hold(*client, worker_address(1));
  worker.reset();
  EXPECT_THAT(cluster.await(pending), FailsWith(Code::kNoWorker, "has ended"));
}

TEST_P(CallsTest, AWorkerLearnsThatItsNodeIsGone) {
  const auto worker = cluster.worker(0);
  const Answer pending = cluster.hold(*worker, node_address(1));
  cluster.nodes[0].reset();
  EXPECT_THAT(cluster.await(pending), FailsWith(Code::kUnreachable, "this worker's node"));
  cluster.run_until([&] { return cluster.orphaned_workers > 0; });
  EXPECT_EQ(cluster.call(*worker, text_request(node_address(1), kEcho)).code(), Code::kUnreachable);
  EXPECT_EQ(cluster.orphaned_workers, 1);
}

TEST_P(CallsTest, ANodeLearnsOnceThatAClientHasGone) {
  std::vector<std::uint64_t> gone;
  cluster.nodes[0]->on_client_closed([&](const Caller& caller) { gone.push_back(caller.client); });
  const Caller caller = cluster.caller_seen(*client, node_address(0));
  ASSERT_TRUE(cluster.call(*client, text_request(node_address(0), kEcho, "", Lane::kBulk)).ok());
  EXPECT_EQ(cluster.nodes[0]->clients(), 1);
  client.reset();
  cluster.run_until([&] { return !gone.empty(); });
  cluster.run_for(milliseconds(20));
  EXPECT_THAT(gone, testing::ElementsAre(caller.client));
  EXPECT_EQ(cluster.nodes[0]->clients(), 0);
}

}  // namespace
}  // namespace tarn::net
