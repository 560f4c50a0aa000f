// The store on real processes, as its client sees it.

#include "cli/checks.hpp"
#include "cli/connection.hpp"
#include "cli/membership.hpp"
#include "store/client/client.hpp"

namespace tarn::testing {
namespace {

using blocks::Bits;
using Kind = blocks::ElementOp::Kind;

// An array with one counter in each group.
class Counters {
 public:
  explicit Counters(const LocalCluster& cluster)
      : connection_(std::move(*cli::Connection::open(cluster.config()))),
        client_(connection_->transport(), connection_->node_ids()) {
    value_of(connection_->await([&](auto done) { client_.connect(done); }));
    auto array =
        connection_->await<catalog::ArrayInfo>([&](auto done) { client_.open("counters", done); });
    if (array.code() == Code::kNotFound) {
      array = connection_->await<catalog::ArrayInfo>([&](auto done) {
        client_.create({.name = "counters", .type = ElementType::int64}, done);
      });
    }
    array_ = value_of(array).id;
  }

  void increment_all() { each(Kind::kFetchAdd); }
  std::vector<Bits> read_all() { return each(Kind::kRead); }

 private:
  template <class T>
  static T value_of(const Result<T>& result) {
    if (!result.ok()) throw std::runtime_error(result.status().message);
    return *result;
  }

  std::vector<Bits> each(Kind kind) {
    std::vector<Bits> values;
    for (std::uint32_t group = 0; group < client_.map().groups.size(); ++group) {
      const blocks::ElementOp op{.kind = kind,
                                 .array = array_,
                                 .shape = {ElementType::int64},
                                 .block = group,
                                 .operand = 1};
      values.push_back(value_of(
          connection_->await<Bits>([&](auto done) { client_.element(GroupId{group}, op, done); })));
    }
    return values;
  }

  std::unique_ptr<cli::Connection> connection_;
  store::Client client_;
  ArrayId array_{};
};

auto all_are(Bits value) {
  return ::testing::AllOf(::testing::SizeIs(::testing::Ge(3)), ::testing::Each(value));
}

void kill_all(const LocalCluster& cluster) {
  for (int node = 0; node < cluster.size(); ++node) cluster.kill(node);
}

TEST(DurabilityTest, WritesSurviveKillingEveryNode) {
  const LocalCluster cluster;
  for (Bits round = 1; round <= 3; ++round) {
    Counters(cluster).increment_all();
    kill_all(cluster);
    cluster.restart();
    EXPECT_THAT(Counters(cluster).read_all(), all_are(round));
  }
}

TEST(DurabilityTest, ServesOnWithAnyOneNodeKilled) {
  const LocalCluster cluster(5);
  Counters counters(cluster);
  for (int node = 0; node < cluster.size(); ++node) {
    cluster.kill(node);
    counters.increment_all();
    EXPECT_THAT(Counters(cluster).read_all(), all_are(node + 1));
    cluster.restart();
  }
}

TEST(DurabilityTest, ServesOnWithANodePaused) {
  const LocalCluster cluster;
  Counters counters(cluster);
  cluster.pause(0);
  counters.increment_all();
  cluster.resume(0);
  counters.increment_all();
  EXPECT_THAT(counters.read_all(), all_are(2));
}

TEST(DurabilityTest, WritesSurviveEmptyingEachDiskInTurn) {
  const LocalCluster cluster;
  Counters(cluster).increment_all();
  for (int node = 0; node < cluster.size(); ++node) {
    cluster.kill(node);
    std::filesystem::remove_all(cluster.node_folder(node));
    cluster.restart();
  }
  EXPECT_THAT(Counters(cluster).read_all(), all_are(1));
}

TEST(DurabilityTest, ResumesOnTwoNodesOnlyOnTheOperatorsWord) {
  const LocalCluster cluster;
  Counters(cluster).increment_all();
  EXPECT_THAT(cluster.tarn({"recover"}).out, ::testing::HasSubstr("nothing to recover"));
  kill_all(cluster);
  cluster.restart(0);
  cluster.restart(1);
  EXPECT_THAT(cluster.tarn({"status"}).out, ::testing::HasSubstr("wait for node 2"));
  EXPECT_THAT(cluster.tarn({"recover"}), fails_saying("--yes"));
  EXPECT_EQ(states_of(cluster.folder()), "recovering recovering down");
  ASSERT_THAT(cluster.tarn({"recover", "--yes"}), succeeds());
  EXPECT_THAT(Counters(cluster).read_all(), all_are(1));
}

TEST(DurabilityTest, ResumesOnOneReplicaOnlyIfLossIsAccepted) {
  const LocalCluster cluster;
  Counters(cluster).increment_all();
  cluster.kill(2);
  cluster.restart();  // Node 2 has every write once it has caught up.
  kill_all(cluster);
  std::filesystem::remove_all(cluster.node_folder(0));
  std::filesystem::remove_all(cluster.node_folder(1));
  for (int node = 0; node < cluster.size(); ++node) cluster.restart(node);
  EXPECT_THAT(cluster.tarn({"recover", "--yes"}), fails_saying("damaged or empty"));
  ASSERT_THAT(cluster.tarn({"recover", "--yes", "--accept-loss"}), succeeds());
  ASSERT_THAT(cluster.tarn({"accept", "--all"}), succeeds());
  EXPECT_THAT(Counters(cluster).read_all(), all_are(1));
}

TEST(MembershipTest, WritesOutliveEveryFoundingNode) {
  const LocalCluster cluster;
  Counters(cluster).increment_all();
  EXPECT_THAT(cluster.tarn({"drain", "0"}), fails_saying("three or more"));
  ASSERT_THAT(cluster.tarn({"add"}), succeeds());
  const pid_t drained = cluster.pid(0);
  ASSERT_THAT(cluster.tarn({"drain", "0"}), succeeds());
  EXPECT_TRUE(eventually([&] { return !is_running(drained); }));
  cluster.kill(1);
  ASSERT_THAT(cluster.tarn({"add", "--replace", "1"}), succeeds());
  ASSERT_THAT(cluster.tarn({"add", "--replace", "2"}), succeeds());
  Counters(cluster).increment_all();

  ASSERT_THAT(tarn({"down", "--dir", cluster.folder()}), succeeds());
  cluster.restart();
  EXPECT_EQ(states_of(cluster.folder()), "up up up");
  EXPECT_EQ(status_of(cluster.folder())["nodes"][0]["id"], 3);
  EXPECT_THAT(Counters(cluster).read_all(), all_are(2));
}

TEST(MembershipTest, AMemberThatNoFileCanListIsDrained) {
  const LocalCluster cluster;
  const auto store = std::move(*cli::StoreConnection::open(cluster.config()));
  catalog::Member misfit = store->map().members.front();
  misfit.id = NodeId{3};
  misfit.rack = "another";
  ASSERT_TRUE(store->ask(&store::Client::change_members, std::optional(misfit), std::nullopt).ok());
  ASSERT_THAT(cluster.tarn({"drain", "3"}), succeeds());
  EXPECT_EQ(cluster.tarn({"add"}).out, "Added node 4.\n");
}

TEST(MembershipTest, OfTwoAddsOfOneAddressAtOnceOneIsRefused) {
  const LocalCluster cluster;
  const auto one = std::move(*cli::Membership::open(cluster.config()));
  const auto other = std::move(*cli::Membership::open(cluster.config()));
  catalog::Member member = one->map().members.front();
  member.host = "127.0.0.2";
  ASSERT_TRUE(one->add({member}, std::nullopt).ok());
  EXPECT_THAT(other->add({member}, std::nullopt).status().message,
              ::testing::HasSubstr("node 3 has the address"));
}

TEST(MembershipTest, NeverReusesAnId) {
  const LocalCluster cluster(4);
  ASSERT_THAT(cluster.tarn({"drain", "3"}), succeeds());
  EXPECT_THAT(cluster.tarn({"drain", "3"}), fails_saying("not a member"));
  EXPECT_EQ(cluster.tarn({"add"}).out, "Added node 4.\n");
}

}  // namespace
}  // namespace tarn::testing
