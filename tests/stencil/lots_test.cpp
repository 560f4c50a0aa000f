// Runs scenarios/lots.cpp on real clusters, whose workers are killed and paused meanwhile.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <random>
#include <regex>
#include <thread>

#include "support/local_cluster.hpp"

namespace tarn::testing {
namespace {

using namespace std::chrono_literals;

constexpr long kBlocksInSheet = 12 * 16;

class Lots : public ::testing::Test {
 protected:
  using Variables = std::map<std::string, std::string>;

  explicit Lots(const std::vector<std::string>& options = {}) : cluster_(5, options) {}

  void start(const std::string& filter, const Variables& variables = {{"TARN_LOTS", "always"}}) {
    Command command = cluster_.command({PROGRAMS "scenarios", "--gtest_filter=" + filter});
    for (const auto& [name, value] : variables) command.environment[name] = value;
    command.environment["STOP_FILE"] = cluster_.folder() / "stop";
    program_.emplace(command);
  }

  void expect_passed(const std::string& stop_text = "") {
    std::ofstream(cluster_.folder() / "stopping") << stop_text;
    std::filesystem::rename(cluster_.folder() / "stopping", cluster_.folder() / "stop");
    const Outcome outcome = program_->wait();
    EXPECT_EQ(outcome.exit_code, 0) << outcome;
    EXPECT_THAT(outcome.out, ::testing::HasSubstr("[       OK ]"));
  }

  template <class Condition>
  static bool eventually(Condition condition) {
    for (int tries = 0; tries < 6000; ++tries, std::this_thread::sleep_for(20ms))
      if (condition()) return true;
    return false;
  }

  long rounds() const { return std::ranges::count(program_->out(), '\n'); }

  long blobs() const {
    const std::string status = cluster_.tarn({"status", "--json"}).out;
    const std::regex held(R"("blobs_held": *(\d+))");
    long count = 0;
    for (std::sregex_iterator next(status.begin(), status.end(), held), end; next != end; ++next)
      count += std::stol((*next)[1]);
    return count;
  }

  void signal_worker(int node, int number) const {
    for (const auto& task : std::filesystem::directory_iterator(
             "/proc/" + std::to_string(cluster_.pid(node)) + "/task")) {
      std::ifstream children(task.path() / "children");
      for (pid_t child = 0; children >> child;) kill(child, number);
    }
  }

  // The program ends a round between one fault and the next, however slow the machine.
  void disturb() {
    std::mt19937 random(1);
    ASSERT_TRUE(eventually([&] { return program_->out().find("round") != std::string::npos; }));
    for (int fault = 0; fault < 12 && program_->out().find("FAILED") == std::string::npos;
         ++fault) {
      std::this_thread::sleep_for(1ms * (random() % 150));
      const int node = static_cast<int>(random() % cluster_.size());
      const long before = rounds();
      signal_worker(node, fault % 2 == 0 ? SIGKILL : SIGSTOP);
      std::this_thread::sleep_for(100ms);
      signal_worker(node, SIGCONT);
      ASSERT_TRUE(eventually([&] { return rounds() > before; })) << program_->err();
    }
    cluster_.kill(3);
  }

  bool has_lent_tiles() const {
    return std::regex_search(program_->err(), std::regex(R"(moved=[1-9].* stencil at)"));
  }

  const LocalCluster cluster_;
  std::optional<Process> program_;
};

TEST_F(Lots, ChangeNoBitWhileWorkersAreKilledAndPaused) {
  start("DisturbedLots.Match*");
  disturb();
  expect_passed();
}

TEST_F(Lots, NeverShowALosersWrites) {
  start("DisturbedLots.Show*");
  disturb();
  expect_passed();
}

TEST_F(Lots, OutliveAllWorkersOnceAccepted) {
  start("KilledLots.*");
  ASSERT_TRUE(eventually([&] { return blobs() >= 2 * kBlocksInSheet; }));
  const auto now = std::chrono::steady_clock::now().time_since_epoch().count();
  for (int node = 0; node < cluster_.size(); ++node) signal_worker(node, SIGKILL);
  expect_passed(std::to_string(now));
}

TEST_F(Lots, AreRunAgainIfTheirLeaseLapses) {
  start("SuspendedLots.*");
  ASSERT_TRUE(eventually([&] { return program_->out().find("swept") != std::string::npos; }));
  program_->signal(SIGSTOP);
  EXPECT_TRUE(eventually([&] { return blobs() <= 3 * kBlocksInSheet; })) << blobs();
  for (int node = 0; node < cluster_.size(); ++node) signal_worker(node, SIGKILL);
  program_->signal(SIGCONT);
  expect_passed();
}

TEST_F(Lots, LeaveNoBlobsOfLosersOrOfEarlierPasses) {
  start("IdleAfterLots.*");
  ASSERT_TRUE(eventually([&] { return program_->out().find("saved") != std::string::npos; }));
  EXPECT_TRUE(eventually([&] { return blobs() <= 3 * kBlocksInSheet; })) << blobs();
  expect_passed();
}

using LentTiles = Lots;

TEST_F(LentTiles, ChangeNoBitWhileWorkersAreKilledAndPaused) {
  start("DisturbedLots.Match*", {{"TARN_POLICY", on_workers("random")}, {"TARN_REPORT", "2"}});
  disturb();
  EXPECT_TRUE(eventually([&] { return has_lent_tiles(); }));
  expect_passed();
}

class TilesBeyondMemory : public Lots {
 protected:
  TilesBeyondMemory() : Lots({"--memory", "24M", "--threads", "2"}) {}
};

TEST_F(TilesBeyondMemory, AreLentByAHomeThatLags) {
  start("LaggingHome.*", {{"TARN_REPORT", "2"}});
  EXPECT_TRUE(eventually([&] { return has_lent_tiles(); }));
  expect_passed();
}

}  // namespace
}  // namespace tarn::testing
