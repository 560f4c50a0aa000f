#include "store/blobs/service.hpp"

#include <gmock/gmock.h>

#include "simworld/world.hpp"
#include "storage/sample_blobs.hpp"
#include "store/blobs/hedger.hpp"

namespace tarn::blobs {
namespace {

using namespace std::chrono_literals;
using replication::Membership;
using storage::sample_blob;
using storage::sample_key;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr GroupId kGroup{0};
constexpr std::size_t kSize = 2 * storage::kPageSize;
constexpr NodeId kA{0}, kB{1}, kC{2}, kD{3};

// Four nodes, of which the first three hold one group.
struct Cluster {
  struct Node {
    sim::Disk* disk = nullptr;
    sim::Process* process = nullptr;
    Service* service = nullptr;
    Membership members;
    bool is_slow = false;
  };

  explicit Cluster(ServiceOptions options = {}, std::uint64_t seed = 1)
      : options(options), world(seed) {
    for (const NodeId id : {kA, kB, kC, kD}) {
      nodes[id].disk = &world.add_disk();
      if (id != kD) nodes[id].members = {{kA, kB, kC}};
      start(id);
    }
  }

  void start(NodeId id) {
    Node& node = nodes[id];
    node.process = &world.start_node(id);
    options.is_slow = [&node] { return node.is_slow; };
    node.service = &node.process->make<Service>(
        id, *node.process, *node.disk, [&node](GroupId) { return node.members; }, options);
    EXPECT_TRUE(node.service->start().ok());
  }
  void cut_power(NodeId id) {
    nodes[id].process->crash();
    nodes[id].disk->lose_power();
  }
  Service& operator[](NodeId id) { return *nodes[id].service; }

  // Replaces a node with one that answers pings, and holds each copy until the test answers it.
  void make_slow(NodeId id) {
    cut_power(id);
    net::serve<Copy>(world.start_node(id),
                     [this](const net::Caller&, const Copy&, const Done<Membership>& done) {
                       slow_copies.push_back(done);
                     });
  }

  void begin_upload(NodeId to, const BlobKey& key, Done<> done) {
    const Upload upload{key, sample_blob(key.id.number, kSize), sequel, is_large};
    net::call(client, {to}, upload, {}, std::move(done));
  }
  Status upload(NodeId to, std::uint64_t number, std::uint64_t transaction = 1) {
    return world.await([&](auto done) { begin_upload(to, sample_key(number, transaction), done); })
        .status();
  }
  Result<Buffer> get(NodeId from, std::uint64_t number) {
    return world.await<Buffer>(
        [&](auto done) { (*this)[from].get(kGroup, sample_key(number).id, done); });
  }
  bool serves(NodeId id, std::uint64_t number) {
    const auto bytes = get(id, number);
    return bytes.ok() && *bytes == sample_blob(number, kSize).bytes;
  }
  bool holds(NodeId id, std::uint64_t number) {
    return std::ranges::count((*this)[id].unreferenced(kGroup), sample_key(number).id) > 0;
  }
  bool completes(NodeId id) {
    return world.run_until([&] { return (*this)[id].missing(kGroup) == 0; }, 120s);
  }

  ServiceOptions options;
  Sequel sequel = Sequel::kNone;  // These two are for the uploads that follow.
  bool is_large = false;
  sim::World world;
  sim::Process& client = world.start_client();
  std::map<NodeId, Node> nodes;
  std::vector<Done<Membership>> slow_copies;
};

TEST(Upload, ReachesAllThreeReplicasOnce) {
  Cluster cluster;
  ASSERT_TRUE(cluster.upload(kA, 1).ok());
  ASSERT_TRUE(cluster.upload(kB, 1).ok());
  cluster.world.run_for(1s);
  for (const NodeId id : {kA, kB, kC}) {
    EXPECT_EQ(cluster[id].status().bytes_written, kSize);
    EXPECT_EQ(cluster[id].status().copies_pending, 0);
  }
}

TEST(Upload, IsRefusedByAStrangerToTheGroupOrWhenDamaged) {
  Cluster cluster;
  EXPECT_EQ(cluster.upload(kD, 1).code, Code::kNotLeader);
  const Upload damaged{sample_key(1), {123, sample_blob(1, kSize).bytes}};
  EXPECT_EQ(
      cluster.world.await([&](auto done) { net::call(cluster.client, {kA}, damaged, {}, done); })
          .code(),
      Code::kCorrupt);
}

TEST(Upload, NeedsTwoReplicas) {
  Cluster cluster;
  cluster.cut_power(kB);
  EXPECT_TRUE(cluster.upload(kA, 1).ok());
  cluster.cut_power(kC);
  const Status status = cluster.upload(kA, 2);
  EXPECT_EQ(status.code, Code::kUnreachable);
  EXPECT_THAT(status.message, AllOf(HasSubstr("node1"), HasSubstr("node2")));
  cluster.start(kB);
  EXPECT_TRUE(cluster.upload(kA, 2).ok());
}

TEST(Upload, SurvivesOneFullDiskAndReportsTwo) {
  Cluster cluster;
  cluster.nodes[kA].disk->set_capacity(0);
  EXPECT_TRUE(cluster.upload(kA, 1).ok());
  cluster.nodes[kB].disk->set_capacity(0);
  EXPECT_EQ(cluster.upload(kA, 2).code, Code::kNoSpace);
}

TEST(Upload, WaitsForAReplicaForWhichTooManyBytesAreKept) {
  Cluster cluster({.lag_bytes = 2 * kSize, .stall_after = 1h});
  cluster.make_slow(kC);
  int answered = 0;
  for (int i = 1; i <= 3; ++i)
    cluster.begin_upload(kA, sample_key(i), [&](const auto& result) { answered += result.ok(); });
  cluster.world.run_for(10s);
  EXPECT_EQ(answered, 2);
  cluster.slow_copies.front()(cluster.nodes[kC].members);
  EXPECT_TRUE(cluster.world.run_until([&] { return answered == 3; }, 1s));
  for (int i = 4; i <= 100; ++i) ASSERT_TRUE(cluster.upload(kA, i).ok());
  EXPECT_EQ(cluster.slow_copies.size(), 3);
}

TEST(Upload, LetsASlowDiskLagByOneTransactionOfAnySize) {
  for (const NodeId slow : {kA, kC}) {
    Cluster cluster({.lag_bytes = 8 * kSize, .stall_after = 1h});
    cluster.nodes[slow].process->slow_down(500ms);
    for (int i = 1; i <= 100; ++i) ASSERT_TRUE(cluster.upload(kA, i).ok());
    EXPECT_LT(cluster[slow].status().blobs_held, 50);
    EXPECT_GT(cluster[kA].status().copies_pending, 50);
    ASSERT_TRUE(cluster.upload(kA, 1, 2).ok());
    EXPECT_GE(cluster[slow].status().blobs_held, 100);
    cluster.world.run_for(10s);
    EXPECT_EQ(cluster[slow].status().bytes_written, 101 * kSize);
    EXPECT_EQ(cluster[kA].status().copies_pending, 0);
  }
}

TEST(Upload, DoesNotCopyWhatWasDeletedWhileItWasPutOff) {
  Cluster cluster({.lag_bytes = 8 * kSize, .stall_after = 1h});
  cluster.nodes[kC].process->slow_down(500ms);
  for (int i = 1; i <= 100; ++i) ASSERT_TRUE(cluster.upload(kA, i).ok());
  for (const NodeId id : {kA, kB}) cluster[id].erase(kGroup, sample_key(90).id);
  ASSERT_TRUE(cluster.upload(kA, 1, 2).ok());
  EXPECT_FALSE(cluster.holds(kC, 90));
  EXPECT_TRUE(cluster.holds(kC, 100));
}

TEST(Upload, UsesAReplicaThatLagsOnceAnotherFailsOrHangs) {
  for (const bool hangs : {true, false}) {
    Cluster cluster({.lag_bytes = 8 * kSize});
    cluster.nodes[kC].process->slow_down(200ms);
    for (int i = 1; i <= 20; ++i) ASSERT_TRUE(cluster.upload(kA, i).ok());
    hangs ? cluster.nodes[kB].process->slow_down(1h) : cluster.cut_power(kB);
    const Duration began = cluster.world.now();
    ASSERT_TRUE(cluster.upload(kA, 21).ok());
    EXPECT_LT(cluster.world.now() - began, 3 * cluster.options.stall_after);
    EXPECT_TRUE(cluster.holds(kC, 21));
  }
}

TEST(Upload, LeavesWhatWasPutOffToRepairIfTheReplicaFails) {
  Cluster cluster({.lag_bytes = 8 * kSize, .stall_after = 1h});
  cluster.nodes[kC].process->slow_down(500ms);
  for (int i = 1; i <= 100; ++i) ASSERT_TRUE(cluster.upload(kA, i).ok());
  cluster.cut_power(kC);
  ASSERT_TRUE(cluster.upload(kA, 1, 2).ok());
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster[kA].status().copies_pending, 0);
}

TEST(Upload, WaitsForAReplicaThatLagsByATransaction) {
  Cluster cluster({.stall_after = 1h});
  cluster.make_slow(kC);
  ASSERT_TRUE(cluster.upload(kA, 1, 1).ok());
  bool answered = false;
  cluster.begin_upload(kA, sample_key(1, 2), [&](const auto& result) { answered = result.ok(); });
  EXPECT_FALSE(cluster.world.run_until([&] { return answered; }, 10s));
  cluster.slow_copies.front()(cluster.nodes[kC].members);
  EXPECT_TRUE(cluster.world.run_until([&] { return answered; }, 1s));
}

TEST(Upload, WaitsForThatReplicaOnlyIfNoMoreFollow) {
  Cluster cluster({.stall_after = 1h});
  cluster.make_slow(kC);
  ASSERT_TRUE(cluster.upload(kA, 1, 1).ok());
  cluster.sequel = Sequel::kMoreSoon;
  EXPECT_TRUE(cluster.upload(kA, 1, 2).ok());
  EXPECT_LT(cluster.world.now(), 1s);
}

TEST(Upload, LeavesASlowMachineOnce) {
  Cluster cluster;
  cluster.is_large = true;
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(cluster.upload(kC, i).ok());
  cluster.nodes[kC].is_slow = true;
  int fetched = 0;
  net::serve<Fetch>(*cluster.nodes[kC].process, [&](const auto&, Fetch, auto) { ++fetched; });
  const auto copied = [&] { return cluster[kC].status().copies_pending; };
  cluster.world.run_for(1s);
  for (int i = 100; i < 120; ++i) {
    cluster.begin_upload(kC, sample_key(i), [](const auto&) {});
    ASSERT_TRUE(cluster.world.run_until([&] { return copied() > 0; }, 1s));
    EXPECT_EQ(copied(), 2);  // One is its own.
    cluster.world.run_for(1s);
    for (const NodeId id : {kA, kB, kC}) EXPECT_TRUE(cluster.holds(id, i));
  }
  EXPECT_EQ(fetched, 0);
}

TEST(Upload, OfASlowMachineDoesNotWaitForTheSlowestDisk) {
  for (const NodeId slowest : {kA, kB, kC}) {
    Cluster cluster({.stall_after = 1h});
    cluster.is_large = cluster.nodes[kC].is_slow = true;
    cluster.nodes[slowest].process->slow_down(1s);
    Duration taken{};
    for (int i = 0; i < 100; ++i) {
      const Duration began = cluster.world.now();
      ASSERT_TRUE(cluster.upload(kC, i).ok());
      taken += cluster.world.now() - began;
      cluster.world.run_for(3s);
    }
    EXPECT_LT(taken, 10s);
  }
}

TEST(Upload, SparesAReplicaThatIsSetAsideUntilAnotherFails) {
  Cluster cluster;
  cluster.world.avoided = {kC};
  ASSERT_TRUE(cluster.upload(kA, 1).ok());
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster[kC].status().blobs_held, 0);
  cluster.cut_power(kB);
  ASSERT_TRUE(cluster.upload(kA, 2).ok());
  const Duration began = cluster.world.now();
  ASSERT_TRUE(cluster.upload(kA, 3).ok());
  EXPECT_LT(cluster.world.now() - began, 100ms);
  EXPECT_EQ(cluster[kC].status().blobs_held, 2);
}

TEST(Upload, SparesAReplicaThatIsSetAsideWhileItsGroupMoves) {
  for (const bool is_promoted : {false, true}) {
    Cluster cluster({.stall_after = 1h});
    for (auto& [id, node] : cluster.nodes) {
      node.members = {{kA, kB, kC}};
      (is_promoted ? node.members.voters : node.members.learners).push_back(kD);
    }
    cluster.world.avoided = {kC};
    cluster.nodes[kC].process->slow_down(500ms);
    const Duration began = cluster.world.now();
    ASSERT_TRUE(cluster.upload(kA, 1).ok());
    EXPECT_LT(cluster.world.now() - began, 100ms);
    for (const NodeId node : {kA, kB, kD}) EXPECT_TRUE(cluster.holds(node, 1));
  }
}

TEST(Upload, IsHeldUpOnlyOnceByAPausedReplicaOrAHungDisk) {
  for (const bool paused : {true, false}) {
    Cluster cluster({.lag_bytes = 16 * kSize});
    paused ? cluster.nodes[kC].process->pause() : cluster.make_slow(kC);
    for (int i = 1; i <= 200; ++i) {
      ASSERT_TRUE(cluster.upload(kA, i, i).ok());
      ASSERT_LE(cluster[kA].status().copies_pending, 18);
    }
    EXPECT_LT(cluster.world.now(), 3 * cluster.options.stall_after);
  }
}

TEST(Upload, DoesNotCountALearnerOrAVoterThatHasBeenRemoved) {
  Cluster cluster;
  for (const NodeId id : {kA, kD}) cluster.nodes[id].members = {{kA, kB, kC}, {kD}};
  cluster.cut_power(kB);
  cluster.cut_power(kC);
  EXPECT_EQ(cluster.upload(kA, 1).code, Code::kUnreachable);

  cluster.cut_power(kD);
  cluster.start(kB);
  cluster.nodes[kA].members = {{kA, kB, kC}};
  for (const NodeId id : {kB, kD}) cluster.nodes[id].members = {{kB, kC, kD}};
  EXPECT_EQ(cluster.upload(kA, 2).code, Code::kUnreachable);
  cluster.start(kD);
  EXPECT_TRUE(cluster.upload(kA, 2).ok());
  EXPECT_TRUE(cluster.holds(kD, 2));
}

TEST(Upload, NeedsThreeOfFourVotersAsAnyMayLeave) {
  Cluster cluster;
  for (auto& [id, node] : cluster.nodes) node.members = {{kA, kB, kC, kD}};
  cluster.cut_power(kB);
  EXPECT_TRUE(cluster.upload(kA, 1).ok());
  cluster.cut_power(kD);
  EXPECT_EQ(cluster.upload(kA, 2).code, Code::kUnreachable);
}

TEST(Upload, IsNotAcknowledgedByReplicasThatMayNoLongerBeMembers) {
  bool caught_up = false;
  Cluster cluster({.caught_up = [&](GroupId) { return caught_up; }});
  EXPECT_EQ(cluster.upload(kA, 1).code, Code::kUnreachable);
  caught_up = true;
  EXPECT_TRUE(cluster.upload(kA, 1).ok());
}

TEST(Repair, ANewReplicaLooksForUploadsAgainOnceItVotes) {
  Cluster cluster;
  for (auto& [id, node] : cluster.nodes) node.members = {{kA, kB, kC}, {kD}};
  ASSERT_TRUE(cluster.completes(kD));
  for (const NodeId id : {kB, kD}) cluster.nodes[id].disk->set_capacity(0);
  ASSERT_TRUE(cluster.upload(kA, 1).ok());
  cluster.nodes[kD].disk->unlimit_capacity();
  for (auto& [id, node] : cluster.nodes) node.members = {{kA, kB, kC, kD}};
  ASSERT_TRUE(cluster.completes(kD));
  EXPECT_TRUE(cluster.holds(kD, 1));
}

TEST(Upload, ReachesEveryLiveMemberWhileTheyChange) {
  Cluster cluster;
  for (auto& [id, node] : cluster.nodes) node.members = {{kA, kB, kC}, {kD}};
  for (int i = 0; i < 20; ++i) {
    ASSERT_TRUE(cluster.upload(kA, i).ok());
    for (const NodeId id : {kA, kB, kC, kD}) ASSERT_TRUE(cluster.holds(id, i));
  }
}

TEST(Repair, ANewReplicaAdoptsUploadsThatTheLogHasNotNamedYet) {
  Cluster cluster;
  cluster.cut_power(kC);
  ASSERT_TRUE(cluster.upload(kA, 1).ok());
  cluster.nodes[kD].members = {{kA, kB, kC}, {kD}};
  EXPECT_FALSE(cluster.world.run_until([&] { return cluster[kD].missing(kGroup) == 0; }, 5s));
  for (auto& [id, node] : cluster.nodes) node.members = {{kA, kB, kC}, {kD}};
  ASSERT_TRUE(cluster.completes(kD));
  EXPECT_TRUE(cluster.holds(kD, 1));
}

TEST(Repair, AnAdoptedBlobThatPeersDeleteIsGivenUpWhileAMemberIsDead) {
  Cluster cluster;
  cluster.cut_power(kC);
  ASSERT_TRUE(cluster.upload(kA, 1).ok());
  for (auto& [id, node] : cluster.nodes) node.members = {{kA, kB, kC}, {kD}};
  ASSERT_GT(cluster[kD].missing(kGroup), 0);
  cluster.world.run_for(100ms);
  for (const NodeId id : {kA, kB}) cluster[id].erase(kGroup, sample_key(1).id);
  EXPECT_TRUE(cluster.completes(kD));
}

TEST(Repair, GivesWayToProgramsThatOnlyRead) {
  const auto time_to_refill = [](bool is_read) {
    Cluster cluster;
    std::vector<BlobId> ids;
    for (int i = 0; i < 1500; ++i) {
      EXPECT_TRUE(cluster.upload(kA, i).ok());
      ids.push_back(sample_key(i).id);
    }
    cluster.world.run_for(1s);
    cluster.cut_power(kC);
    cluster.nodes[kC].disk->wipe();
    cluster.start(kC);
    cluster[kC].set_references(kGroup, ids);
    const auto missing = [&] { return cluster[kC].missing(kGroup); };
    cluster.world.run_for(cluster.options.repair_delay);
    const Duration began = cluster.world.now();
    for (; missing() > 0; cluster.world.run_for(10ms))
      for (int k = 0; is_read && k < 20; ++k)
        cluster[kC].get(kGroup, ids.front(), [](const auto&) {});
    return cluster.world.now() - began;
  };
  EXPECT_GT(time_to_refill(true), 3 * time_to_refill(false));
}

TEST(Repair, RefillsAnEmptyDiskAtItsRate) {
  Cluster cluster({.repair_bytes_per_second = 10 * kSize});
  std::vector<BlobId> ids;
  for (int i = 0; i < 100; ++i) {
    ASSERT_TRUE(cluster.upload(kA, i).ok());
    ids.push_back(sample_key(i).id);
  }
  cluster.world.run_for(1s);
  cluster.cut_power(kC);
  cluster.nodes[kC].disk->wipe();
  cluster.start(kC);
  cluster.cut_power(kB);
  cluster[kC].set_references(kGroup, ids);
  cluster.world.run_for(7s);
  EXPECT_GE(cluster[kC].status().missing.at(kGroup), 40);
  ASSERT_TRUE(cluster.completes(kC));
  cluster.cut_power(kA);
  for (int i = 0; i < 100; ++i) EXPECT_TRUE(cluster.serves(kC, i));
}

TEST(Get, ReadsAPeersCopyInPlaceOfADamagedOneAndRepairsIt) {
  Cluster cluster;
  ASSERT_TRUE(cluster.upload(kA, 1).ok());
  cluster.world.run_for(1s);
  cluster[kA].reference(kGroup, sample_key(1).id);
  for (const NodeId id : {kA, kB}) ASSERT_TRUE(cluster.nodes[id].disk->corrupt("blobs.data"));
  EXPECT_TRUE(cluster.serves(kA, 1));
  ASSERT_TRUE(cluster.completes(kA));
  cluster.cut_power(kC);
  EXPECT_TRUE(cluster.serves(kA, 1));
}

TEST(Get, SparesItsOwnDiskWhileItIsSetAsideUnlessNoPeerAnswers) {
  Cluster cluster;
  ASSERT_TRUE(cluster.upload(kA, 1).ok());
  cluster.world.run_for(1s);
  cluster.world.avoided = {kA};
  for (const NodeId id : {kB, kC}) ASSERT_TRUE(cluster.nodes[id].disk->corrupt("blobs.data"));
  EXPECT_TRUE(cluster.serves(kA, 1));
  for (const NodeId id : {kB, kC}) EXPECT_EQ(cluster[id].status().corrupt_found, 1);
}

TEST(Get, DoesNotWaitForAPeerThatIsLateOrGoOnAskingIt) {
  for (const NodeId slow : {kB, kC}) {
    Cluster cluster({.stall_after = 1h});
    cluster.nodes[kA].disk->set_capacity(0);
    ASSERT_TRUE(cluster.upload(kB, 1).ok());
    int asked = 0;
    std::vector<Done<Blob>> unanswered;
    net::serve<Fetch>(*cluster.nodes[slow].process, [&](const auto&, Fetch, Done<Blob> done) {
      ++asked;
      unanswered.push_back(std::move(done));
    });
    const Duration began = cluster.world.now();
    for (int i = 0; i < 20; ++i) ASSERT_TRUE(cluster.serves(kA, 1));
    EXPECT_LT(cluster.world.now() - began, 1s);
    EXPECT_EQ(asked, 1);
  }
}

TEST(Hedger, AsksTwiceForFewReadsHoweverManyAreLate) {
  sim::World world(1);
  Hedger hedger(world.start_client());
  int hedges = 0;
  for (int round = 0; round < 100; ++round) {
    std::vector<std::function<void(bool)>> reads(20);
    for (auto& ended : reads) ended = hedger.watch(kA, [&] { return ++hedges > 0; });
    world.run_for(round % 2 == 0 ? 1ms : 1s);
    for (const auto& ended : reads) ended(true);
  }
  EXPECT_GT(hedges, 50);
  EXPECT_LE(hedges, 100 * 20 / 4);
}

TEST(Get, SaysWhyThereIsNoCopy) {
  Cluster cluster;
  ASSERT_TRUE(cluster.upload(kA, 1).ok());
  cluster.world.run_for(1s);
  for (const NodeId id : {kA, kB, kC}) ASSERT_TRUE(cluster.nodes[id].disk->corrupt("blobs.data"));
  EXPECT_EQ(cluster.get(kA, 1).code(), Code::kCorrupt);
  EXPECT_EQ(cluster.get(kA, 2).code(), Code::kNotFound);
  cluster.cut_power(kB);
  EXPECT_EQ(cluster.get(kA, 2).code(), Code::kUnreachable);
}

TEST(Get, IsNotOpenToClients) {
  Cluster cluster;
  ASSERT_TRUE(cluster.upload(kA, 1).ok());
  const auto reply = cluster.world.await<Blob>(
      [&](auto done) { net::call(cluster.client, {kA}, Fetch{sample_key(1)}, {}, done); });
  EXPECT_EQ(reply.code(), Code::kDenied);
}

TEST(Scrub, FindsAndRepairsDamageUnasked) {
  Cluster cluster;
  for (int i = 0; i < 10; ++i) {
    ASSERT_TRUE(cluster.upload(kA, i).ok());
    cluster[kB].reference(kGroup, sample_key(i).id);
  }
  cluster.world.run_for(1s);
  ASSERT_TRUE(cluster.nodes[kB].disk->corrupt("blobs.data"));
  cluster.world.run_for(2 * cluster.options.scrub_rest);
  EXPECT_EQ(cluster[kB].status().corrupt_found, 1);
  cluster.cut_power(kA);
  cluster.cut_power(kC);
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(cluster.serves(kB, i));
}

TEST(References, AreCountedAndProtectBlobs) {
  Cluster cluster;
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(cluster.upload(kA, i).ok());
  cluster.world.run_for(1s);
  Service& service = cluster[kA];
  const BlobId first = sample_key(0).id;
  const BlobId second = sample_key(1).id;
  service.set_references(kGroup, {first, first, sample_key(2).id});
  service.release(kGroup, first);
  service.erase(kGroup, first);
  EXPECT_THAT(service.unreferenced(kGroup), ElementsAre(second));
  EXPECT_EQ(service.missing(kGroup), 1);

  service.set_references(kGroup, {second});
  EXPECT_THAT(service.unreferenced(kGroup), ElementsAre(first));
  EXPECT_EQ(service.missing(kGroup), 0);

  service.drop(kGroup);
  cluster.world.run_for(20s);
  EXPECT_TRUE(service.status().missing.empty());
  EXPECT_EQ(cluster.nodes[kA].disk->bytes_stored(), 0);
}

TEST(Upload, AcknowledgedBlobsAreOnTwoDisksUnderRandomFaults) {
  std::size_t total = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Cluster cluster({.lag_bytes = 8 * kSize}, seed);
    sim::Random& random = cluster.world.random();
    cluster.world.network().loss = random.fraction() * 0.3;
    cluster.world.network().duplication = 0.1;
    const std::vector<NodeId> replicas{kA, kB, kC};
    std::vector<std::uint64_t> saved;
    for (std::uint64_t i = 0; i < 100; ++i) {
      cluster.is_large = random.chance(0.5);
      cluster.nodes[random.pick(replicas)].is_slow = random.chance(0.3);
      cluster.begin_upload(random.pick(replicas), sample_key(i), [&saved, i](const auto& result) {
        if (result.ok()) saved.push_back(i);
      });
      cluster.world.run_for(random.between(Duration(0), random.chance(0.1) ? 1000ms : 2ms));
      for (const NodeId id : replicas) {
        if (!random.chance(0.05) && i < 99) continue;
        cluster.cut_power(id);
        cluster.start(id);
      }
    }
    cluster.world.run_for(5s);
    for (const std::uint64_t i : saved)
      ASSERT_GE(std::ranges::count_if(replicas, [&](NodeId id) { return cluster.holds(id, i); }),
                2);
    total += saved.size();
  }
  EXPECT_GT(total, 3000);
}

}  // namespace
}  // namespace tarn::blobs
