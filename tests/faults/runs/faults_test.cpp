// Short runs of the fault test on real processes. `./run bench faults` is the long one.
#include <gmock/gmock.h>

#include <csignal>
#include <iostream>
#include <thread>

#include "faults/nemesis.hpp"
#include "faults/rollback.hpp"
#include "support/scratch.hpp"
#include "tarn/detail/staged.hpp"

namespace tarn::faults {
namespace {

using history::Outcome;

constexpr int kRestPerRead = 8;

void print(const std::string& line) { std::cout << line << std::endl; }

class Faults : public ::testing::Test {
 protected:
  void start(int nodes) { rig.emplace(RigOptions{scratch.path() / "rig", 1, nodes}); }

  std::ptrdiff_t count(const std::string& label, Outcome outcome) const {
    return std::ranges::count_if(read_record(rig->record_folder()).attempts, [&](const Attempt& a) {
      return a.operation.label == label && a.operation.outcome == outcome && a.operation.ended != 0;
    });
  }

  bool succeeds_again(const std::string& label, int times) const {
    const std::ptrdiff_t wanted = count(label, Outcome::kDone) + times;
    return testing::eventually([&] {
      const auto began = std::chrono::steady_clock::now();
      if (count(label, Outcome::kDone) >= wanted) return true;
      // Reading the whole record without a pause would take a core from the cluster.
      std::this_thread::sleep_for(
          std::min<Duration>(kRestPerRead * (std::chrono::steady_clock::now() - began),
                             std::chrono::milliseconds(250)));
      return false;
    });
  }

  void expect_no_violation() {
    const testing::Outcome verdict = rig->finish();
    EXPECT_EQ(verdict.exit_code, 0) << verdict;
  }

  testing::Scratch scratch;
  std::optional<Rig> rig;
};

TEST_F(Faults, OfEveryKindBreakNoPromise) {
  start(5);
  Nemesis nemesis(*rig, print);
  rig->start_caller("serial");
  for (int round = 0; round < Nemesis::kRoundsPerDeck; ++round) nemesis.run_round();
  expect_no_violation();
  for (const char* label :
       {"fetch_add", "on", "forall", "reduce", "lookups", "model chain", "model snapshot",
        "exclusive serial loop", "exclusive serial step", "exclusive scratch step"}) {
    EXPECT_GT(count(label, Outcome::kDone), 0) << label;
  }
}

// Blocks are then uploaded before their steps end, and read back from their replicas.
TEST_F(Faults, OfEveryKindInLittleMemoryBreakNoPromise) {
  rig.emplace(RigOptions{
      .folder = scratch.path() / "rig", .nodes = 4, .memory_bytes = 16 << 20, .scale = 3});
  Nemesis nemesis(*rig, print);
  for (int round = 0; round < Nemesis::kRoundsPerDeck; ++round) nemesis.run_round();
  expect_no_violation();
  EXPECT_GT(count("model read back", Outcome::kDone), 0);
}

// Steps go on beside nodes that have been set aside, and some give them up.
TEST_F(Faults, ThatSlowOneNodeAfterAnotherBreakNoPromise) {
  rig.emplace(RigOptions{
      .folder = scratch.path() / "rig", .memory_bytes = 16 << 20, .scale = 3, .machines = 5});
  Nemesis nemesis(*rig, print);
  int verdicts = 0;
  const std::ptrdiff_t before = count("model read back", Outcome::kDone);
  const auto has_got_on = [&] { return count("model read back", Outcome::kDone) > before + 2; };
  for (int spell = 0; spell < 30 && (verdicts < 5 || !has_got_on()); ++spell)
    verdicts += nemesis.run_slow_spell() ? 1 : 0;
  EXPECT_GE(verdicts, 5);
  EXPECT_TRUE(has_got_on());
  expect_no_violation();
}

// Callers of all three classes pace each other, and queue for memory or lose it.
TEST_F(Faults, OfEveryKindAmongClassesBreakNoPromise) {
  rig.emplace(RigOptions{.folder = scratch.path() / "rig",
                         .nodes = 4,
                         .memory_bytes = 32 << 20,
                         .scale = 3,
                         .classes = true});
  Nemesis nemesis(*rig, print);
  for (int turn = 0; turn < 2; ++turn) rig->start_caller("model");
  const auto has_preempted = [&] {
    return std::ranges::any_of(rig->members(), [&](int node) {
      return testing::read_text(rig->node_folder(node) += ".log").find("was pre-empted") !=
             std::string::npos;
    });
  };
  EXPECT_TRUE(testing::eventually(has_preempted));
  for (int round = 0; round < Nemesis::kRoundsPerDeck; ++round) nemesis.run_round();
  expect_no_violation();
  EXPECT_GT(count("model read back", Outcome::kDone), 0);
}

TEST_F(Faults, OfEveryKindChangeNoStepThatRunsInItsProgram) {
  rig.emplace(RigOptions{.folder = scratch.path() / "rig", .nodes = 4, .resident = true});
  Nemesis nemesis(*rig, print, {"forecast", "model", "model", "mix"});
  EXPECT_TRUE(!detail::staged::kHasStages ||
              testing::eventually([&] { return rig->has_caller_said(" resident="); }));
  for (int round = 0; round < Nemesis::kRoundsPerDeck; ++round) nemesis.run_round();
  EXPECT_TRUE(succeeds_again("model read back", 2));
  expect_no_violation();
}

bool plans_are_used(const Rig& rig) {
  return !detail::staged::kHasStages ||
         testing::eventually([&] { return rig.has_caller_said(" planned="); });
}

TEST_F(Faults, OfEveryKindChangeNoRepeatedLoop) {
  rig.emplace(RigOptions{.folder = scratch.path() / "rig", .nodes = 4, .machines = 4});
  Nemesis nemesis(*rig, print, {"forecast"});
  EXPECT_TRUE(plans_are_used(*rig));
  for (int round = 0; round < Nemesis::kRoundsPerDeck; ++round) nemesis.run_round();
  for (int round = 0; round < 4; ++round) nemesis.run_bad_link();
  EXPECT_TRUE(succeeds_again("model read back", 2));
  expect_no_violation();
}

TEST_F(Faults, ThatRepeatEveryRequestChangeNoRepeatedLoop) {
  rig.emplace(RigOptions{.folder = scratch.path() / "rig", .nodes = 4, .threads = 2});
  rig->proxy().set_echo([](const net::Header&) { return true; });
  for (int turn = 0; turn < 2; ++turn) rig->start_caller("forecast");
  EXPECT_TRUE(plans_are_used(*rig));
  EXPECT_TRUE(succeeds_again("model read back", 20));
  expect_no_violation();
}

TEST_F(Faults, AndChangesOfMembersBreakNoPromise) {
  start(4);
  Nemesis nemesis(*rig, print);
  for (int round = 0; round < Nemesis::kChangesPerDeck; ++round) nemesis.run_change();
  expect_no_violation();
  EXPECT_GT(count("model read back", Outcome::kDone), 2);
}

TEST_F(Faults, WhileTheClusterGrowsBreakNoPromise) {
  start(3);
  Nemesis nemesis(*rig, print);
  for (const int added : {3, 6}) {
    ASSERT_TRUE(succeeds_again("model read back", 1));
    nemesis.grow_by(added);
  }
  EXPECT_TRUE(succeeds_again("model read back", 1));
  expect_no_violation();
}

TEST_F(Faults, OfLinksBreakNoPromise) {
  rig.emplace(RigOptions{.folder = scratch.path() / "rig", .machines = 5});
  Nemesis nemesis(*rig, print);
  for (std::size_t round = 0; round < bad_links().size(); ++round) nemesis.run_bad_link();
  expect_no_violation();
  EXPECT_GT(count("model read back", Outcome::kDone), 0);
}

TEST_F(Faults, OnTwoHundredNodesBreakNoPromise) {
  start(200);
  Nemesis nemesis(*rig, print);
  for (int round = 0; round < 3; ++round) nemesis.run_round();
  expect_no_violation();
  EXPECT_GT(count("model read back", Outcome::kDone), 2);
}

// No cluster can survive this, so it shows that the whole test can fail.
TEST_F(Faults, RollingBackEveryDiskIsFoundOut) {
  start(3);
  const int caller = rig->start_caller("model");
  ASSERT_TRUE(succeeds_again("model read back", 3));
  const auto restart_all = [&](auto act_on_folder) {
    rig->kill_all_nodes();
    for (const int node : rig->members()) {
      act_on_folder(rig->node_folder(node));
      rig->start_node(node);
    }
  };
  restart_all(back_up_store);
  ASSERT_TRUE(succeeds_again("model chain", 6));
  rig->kill_caller(caller);
  restart_all(roll_back_in_place);
  const testing::Outcome verdict = rig->finish();
  EXPECT_NE(verdict.exit_code, 0);
  EXPECT_THAT(verdict.out, ::testing::ContainsRegex("settle contradicts|no serial order"));
}

TEST_F(Faults, AMinorityAnswersNothingAndEveryUnknownOutcomeIsSettled) {
  start(5);
  Nemesis nemesis(*rig, print);
  rig->start_caller("probe");
  ASSERT_TRUE(succeeds_again("fetch_add", 500));
  nemesis.outlast_deadline();
  expect_no_violation();
  EXPECT_GT(count("fetch_add", Outcome::kUnknown), 0);
}

TEST_F(Faults, ThatRepeatEveryRequestAndLoseItsFirstReplyChangeNothing) {
  start(4);
  rig->proxy().set_echo([](const net::Header&) { return true; });
  for (const char* policy : {"adaptive", "ship", "fetch"}) rig->start_caller("model", policy);
  rig->start_caller("mix");
  EXPECT_TRUE(succeeds_again("model intrusion", 40));
  expect_no_violation();
}

TEST_F(Faults, OneFullDiskStopsNoNewProgram) {
  start(5);
  rig->set_disk_full(0, true);
  rig->start_caller("mix");
  EXPECT_TRUE(succeeds_again("forall", 3));
  rig->set_disk_full(0, false);
  expect_no_violation();
}

TEST_F(Faults, OneFullDiskStopsNoLoopThatIsBeyondMemory) {
  rig.emplace(RigOptions{.folder = scratch.path() / "rig", .memory_bytes = 4 << 20, .scale = 2});
  rig->start_caller("model");
  ASSERT_TRUE(succeeds_again("model read back", 2));
  rig->set_disk_full(0, true);
  EXPECT_TRUE(succeeds_again("model read back", 6));
  rig->set_disk_full(0, false);
  expect_no_violation();
}

TEST_F(Faults, AProgramOutlivesAllItsWorkers) {
  start(12);
  const int caller = rig->start_caller("mix");
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(succeeds_again("forall", 3));
    rig->signal_caller(caller, SIGSTOP);
    for (int node = 0; node < rig->size(); ++node) {
      ASSERT_TRUE(testing::eventually([&] { return rig->workers(node).empty(); }));
    }
    rig->signal_caller(caller, SIGCONT);
  }
  EXPECT_TRUE(succeeds_again("forall", 3));
  expect_no_violation();
}

}  // namespace
}  // namespace tarn::faults
