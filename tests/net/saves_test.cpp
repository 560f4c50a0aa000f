// The lane for large saves: its connections, and the pace that they keep.
#include "net/peers.hpp"
#include "net/save_pace.hpp"
#include "test_cluster.hpp"

namespace tarn::net {
namespace {

// Nodes that encrypt take each other for separate machines.
class SavesLane : public testing::Test {
 protected:
  static Request save() { return text_request(node_address(1), kDirectEcho, "blob", Lane::kSaves); }

  void open_save_links() {
    for (const Lane lane : {Lane::kControl, Lane::kBulk})
      ASSERT_TRUE(
          cluster_.call(*cluster_.nodes[0], text_request(node_address(1), kEcho, "", lane)).ok());
    files_without_ = open_files();
    EXPECT_EQ(text_of(cluster_.call(*cluster_.nodes[0], save())), "blob");
    cluster_.run_until([&] { return open_files() == files_without_ + kFilesOfSaveLinks; });
    cluster_.run_for(milliseconds(200));
  }

  static constexpr std::ptrdiff_t kFilesOfSaveLinks = 2 * kSaveLinksToPeer;
  TestCluster cluster_{3, {.encrypt_loopback = true}};
  std::ptrdiff_t files_without_ = 0;
};

TEST_F(SavesLane, HasSeveralConnectionsUntilItIsIdle) {
  open_save_links();
  std::vector<Answer> answers(40);
  for (std::size_t k = 0; k < answers.size(); ++k) {
    const std::string blob(300'000, static_cast<char>('A' + k));
    answers[k] = TestCluster::begin(*cluster_.nodes[0],
                                    text_request(node_address(1), kDirectEcho, blob, Lane::kSaves));
  }
  for (std::size_t k = 0; k < answers.size(); ++k)
    EXPECT_EQ(text_of(cluster_.await(answers[k])),
              std::string(300'000, static_cast<char>('A' + k)));
  cluster_.run_until([&] { return open_files() == files_without_; });
  EXPECT_EQ(text_of(cluster_.call(*cluster_.nodes[0], save())), "blob");
}

TEST_F(SavesLane, FailsItsCallsWhenThePeerGoesAndWorksOnceItIsBack) {
  open_save_links();
  const Answer held = TestCluster::begin(*cluster_.nodes[0],
                                         text_request(node_address(1), kHold, "", Lane::kSaves));
  cluster_.run_until([&] { return !cluster_.held.empty(); });
  cluster_.nodes[1].reset();
  EXPECT_EQ(cluster_.await(held).code(), Code::kUnreachable);
  cluster_.start_node(1, cluster_.loop);
  cluster_.run_for(milliseconds(100));
  EXPECT_EQ(text_of(cluster_.call(*cluster_.nodes[0], save())), "blob");
}

TEST_F(SavesLane, IsTheBulkLaneForClientsAndWorkers) {
  const auto client = cluster_.client();
  const auto worker = cluster_.worker(0);
  EXPECT_EQ(text_of(cluster_.call(*client, save())), "blob");
  EXPECT_EQ(text_of(cluster_.call(*worker, save())), "blob");
  EXPECT_EQ(text_of(cluster_.call(*cluster_.nodes[1],
                                  text_request(worker_address(0), kEcho, "blob", Lane::kSaves))),
            "blob");
}

// A link of 1 byte a second that saves would fill, and of which they would win four fifths.
struct SharedLink {
  // Gives the shares of programs and of saves, in the second half of a second.
  std::pair<double, double> run(double programs_want, Duration other_delay = {}) {
    std::pair<double, double> shares;
    for (int tick = 0; tick < 50; ++tick) {
      const double saves_want = std::min(pace.limit().value_or(1), 1.0);
      const double saves = std::min(saves_want, std::max(0.8, 1 - programs_want));
      const double programs = std::min(programs_want, 1 - saves);
      const Duration queueing = milliseconds(programs_want + saves_want >= 1 ? 10 : 0);
      pace.add({milliseconds(20), saves / 50, programs / 50, queueing + other_delay});
      if (tick >= 25) shares = {shares.first + programs / 25, shares.second + saves / 25};
    }
    return shares;
  }

  SavePace pace;
};

TEST(SavePace, YieldsToProgramsAndTakesTheLinkBack) {
  SharedLink link;
  EXPECT_GT(link.run(0).second, 0.99);
  const auto [programs, saves] = link.run(1);
  EXPECT_GT(programs, 0.85);
  EXPECT_GT(saves, 0.09);
  EXPECT_GT(link.run(0).second, 0.99);
}

TEST(SavePace, FillsWhatProgramsLeave) {
  SharedLink link;
  link.run(0);
  const auto [programs, saves] = link.run(0.4);
  EXPECT_GT(programs, 0.38);
  EXPECT_GT(programs + saves, 0.85);
}

TEST(SavePace, IgnoresDelayThatProgramsDoNotCause) {
  SharedLink link;
  for (int second = 0; second < 100; ++second)
    EXPECT_GT(link.run(0.01, milliseconds(50)).second, 0.95);
}

}  // namespace
}  // namespace tarn::net
