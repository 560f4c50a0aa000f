// Backups are taken amid bank transfers, removals and faults, and restored into other clusters.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <list>
#include <nlohmann/json.hpp>
#include <thread>

#include "support/local_cluster.hpp"

namespace tarn::backup {
namespace {

using namespace std::chrono_literals;
using testing::LocalCluster;
using testing::Process;

constexpr std::array kUserOfJob{"", "ann"};

testing::Command bank(const LocalCluster& cluster, const std::string& role, std::size_t job = 0) {
  testing::Command command =
      cluster.command({testing::built("backup-bank"), role, std::to_string(job)});
  if (job > 0) command.environment["TARN_CLUSTER"] = cluster.issue_key(kUserOfJob.at(job));
  return command;
}

std::int64_t rounds_of(const Process& caller) { return std::ranges::count(caller.out(), '\n'); }

class AmidFaults : public ::testing::Test {
 protected:
  using Counts = std::array<std::int64_t, kUserOfJob.size()>;

  void SetUp() override {
    const testing::Outcome created = testing::run(bank(cluster, "create"));
    ASSERT_EQ(created.exit_code, 0) << created;
    for (std::size_t job = 0; job < kUserOfJob.size(); ++job)
      callers.emplace_back(bank(cluster, "transfer", job));
    callers.emplace_back(bank(cluster, "churn"));
  }

  Counts counts() const {
    return {rounds_of(callers.front()), rounds_of(*std::next(callers.begin()))};
  }

  // Returns once every caller has got on, and the backup has taken its number.
  void start_backup() {
    for (const Process& caller : callers) {
      const std::int64_t before = rounds_of(caller);
      ASSERT_TRUE(testing::eventually([&] { return rounds_of(caller) > before; }, 120s))
          << caller.err();
    }
    saved_before = counts();
    running.emplace(cluster.command({testing::built("tarn"), "backup", folder}));
    const auto claim = folder / "data" / fmt::format("{:06}", ++last);
    while (!exists(claim) && testing::is_running(running->pid()))
      std::this_thread::sleep_for(200us);
  }

  void finish_backup() {
    const testing::Outcome outcome = running->wait();
    ASSERT_EQ(outcome.exit_code, 0) << outcome;
    windows[last] = {saved_before, counts()};
  }

  void back_up_despite(const std::function<void()>& fault) {
    ASSERT_NO_FATAL_FAILURE(start_backup());
    fault();
    finish_backup();
  }

  // A step may have been saved a moment before its job says so.
  void expect_each_to_be_an_instant() {
    callers.clear();
    EXPECT_EQ(cluster.tarn({"backup", folder, "--verify"}).exit_code, 0);
    for (const auto& [number, window] : windows) {
      SCOPED_TRACE(fmt::format("backup {}", number));
      const LocalCluster fresh(number % 2 == 0 ? 5 : 3);
      const auto restored =
          fresh.tarn({"restore", folder, "--with-shares", "--backup", std::to_string(number)});
      ASSERT_EQ(restored.exit_code, 0) << restored;
      for (std::size_t job = 0; job < kUserOfJob.size(); ++job) {
        const testing::Outcome resumed = testing::run(bank(fresh, "resume", job));
        ASSERT_EQ(resumed.exit_code, 0) << resumed;
        EXPECT_GE(std::stoi(resumed.out), window.first.at(job));
        EXPECT_LE(std::stoi(resumed.out), window.second.at(job) + 1);
      }
    }
  }

  const testing::Scratch scratch;
  const std::filesystem::path folder = scratch.path() / "backups";
  const LocalCluster cluster{4};
  std::list<Process> callers;
  std::optional<Process> running;
  int last = 0;
  Counts saved_before{};
  std::map<int, std::pair<Counts, Counts>> windows;  // The steps saved as each began and ended.
};

TEST_F(AmidFaults, BackupsOutlastNodesThatDieOrPause) {
  ASSERT_NO_FATAL_FAILURE(back_up_despite([] {}));
  ASSERT_NO_FATAL_FAILURE(back_up_despite([&] { cluster.kill(0); }));
  cluster.restart();
  ASSERT_NO_FATAL_FAILURE(back_up_despite([&] { cluster.pause(1); }));
  cluster.resume(1);
  ASSERT_NO_FATAL_FAILURE(back_up_despite([&] {
    for (int node = 0; node < cluster.size(); ++node) cluster.kill(node);
    cluster.restart();
  }));
  expect_each_to_be_an_instant();
}

TEST_F(AmidFaults, BackupsOutlastASplit) {
  ASSERT_NO_FATAL_FAILURE(back_up_despite([] {}));
  // It is stopped with a map, and perhaps a snapshot, of groups that then retire.
  ASSERT_NO_FATAL_FAILURE(back_up_despite([&] {
    running->signal(SIGSTOP);
    for (int added = 0; added < 2; ++added) EXPECT_EQ(cluster.tarn({"add"}).exit_code, 0);
    EXPECT_TRUE(testing::eventually(
        [&] {
          const auto status =
              nlohmann::json::parse(cluster.tarn({"status", "--json"}).out, nullptr, false);
          return status.is_object() && status.at("groups_retired") > 0 &&
                 status.at("groups_splitting") == 0;
        },
        120s));
    running->signal(SIGCONT);
  }));
  ASSERT_NO_FATAL_FAILURE(back_up_despite([] {}));
  expect_each_to_be_an_instant();
}

}  // namespace
}  // namespace tarn::backup
