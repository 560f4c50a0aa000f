// Arrays with large coordinates grow, are edited and are backed up, by three users, while nodes and
// appenders die and the cluster stops for longer than their deadline.
#include <gmock/gmock.h>

#include <csignal>
#include <list>
#include <set>
#include <sstream>
#include <thread>

#include "support/local_cluster.hpp"

namespace tarn::faults {
namespace {

using namespace std::chrono_literals;
using testing::Process;

using Tries = std::multiset<std::pair<int, std::int64_t>>;  // Each an array and a token.
constexpr int kArrays = 3;

Tries said_in(const std::string& output, const std::string& wanted) {
  Tries tries;
  std::istringstream lines(output.substr(0, output.rfind('\n') + 1));
  std::string word;
  for (Tries::value_type one; lines >> word >> one.first >> one.second;)
    if (word == wanted) tries.insert(one);
  return tries;
}

class Growing : public ::testing::Test {
 protected:
  // The operator's name is empty.
  testing::Command command(const std::string& user, const std::string& role, int number = 0) {
    testing::Command command = cluster.command(
        {testing::built("fault-grower"), role, std::to_string(number), scratch.path()});
    if (!user.empty()) command.environment["TARN_CLUSTER"] = cluster.issue_key(user);
    return command;
  }

  void start_appender() {
    const int number = appenders_started++;
    appenders.emplace_back(command(number % 2 == 0 ? "ann" : "", "append", number));
  }

  // Its tries that were under way may or may not be saved.
  void kill_appender() {
    appenders.front().signal(SIGKILL);
    told += appenders.front().wait().out;
    appenders.pop_front();
  }

  // Every caller saves something more, for every array.
  void expect_progress() {
    for (const std::list<Process>* callers : {&appenders, &others}) {
      for (const Process& caller : *callers) {
        const Tries before = said_in(caller.out(), "saved");
        const auto gets_on = [&] {
          std::set<int> arrays;
          for (const auto& one : said_in(caller.out(), "saved"))
            if (!before.contains(one)) arrays.insert(one.first);
          return arrays.size() == kArrays || !testing::is_running(caller.pid());
        };
        ASSERT_TRUE(testing::eventually(gets_on, 120s)) << caller.err();
        ASSERT_TRUE(testing::is_running(caller.pid())) << caller.err();
      }
    }
  }

  void expect_days_as_told() {
    for (std::list<Process>* callers : {&appenders, &others}) {
      for (const Process& caller : *callers) caller.signal(SIGTERM);
      for (Process& caller : *callers) {
        const testing::Outcome outcome = caller.wait();
        EXPECT_EQ(outcome.exit_code, 0) << outcome.err;
        if (callers == &appenders) told += outcome.out;
      }
    }
    const testing::Outcome audit = testing::run(command("ann", "audit"));
    ASSERT_EQ(audit.exit_code, 0) << audit.err;
    const Tries held = said_in(audit.out, "saved");
    Tries possible = said_in(told, "trying");
    for (const auto& one : said_in(told, "refused")) possible.erase(one);
    EXPECT_TRUE(std::ranges::includes(held, said_in(told, "saved"))) << "a saved day is missing";
    EXPECT_TRUE(std::ranges::includes(possible, held)) << "a day is there that was not saved";
  }

  const testing::Scratch scratch;
  const testing::LocalCluster cluster{3};
  std::list<Process> appenders;
  std::list<Process> others;
  int appenders_started = 0;
  std::string told;  // By the appenders that have ended.
};

TEST_F(Growing, ArraysHoldExactlyTheDaysThatWereSaved) {
  ASSERT_EQ(testing::run(command("ann", "create")).exit_code, 0);
  start_appender();
  start_appender();
  others.emplace_back(command("", "edit"));
  others.emplace_back(command("bob", "back-up"));
  ASSERT_NO_FATAL_FAILURE(expect_progress());

  for (int node = 0; node < cluster.size(); ++node) {
    cluster.kill(node);
    kill_appender();
    start_appender();
    ASSERT_NO_FATAL_FAILURE(expect_progress());
    cluster.restart();
  }

  for (const int node : {0, 1}) cluster.pause(node);
  std::this_thread::sleep_for(35s);
  for (const int node : {0, 1}) cluster.resume(node);
  ASSERT_NO_FATAL_FAILURE(expect_progress());
  expect_days_as_told();
}

}  // namespace
}  // namespace tarn::faults
