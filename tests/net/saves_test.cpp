// The lane for large saves.
#include "net/peers.hpp"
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

}  // namespace
}  // namespace tarn::net
