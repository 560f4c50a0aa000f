// Classes, waiting for memory and idle programs, as real programs meet them.
#include <csignal>
#include <list>

#include "sharing/two_users.hpp"

namespace tarn::testing {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;

class Classes : public TwoUsers {
 protected:
  using TwoUsers::TwoUsers;

  static Command in_class(const std::string& name, Command command) {
    command.environment["TARN_CLASS"] = name;
    return command;
  }

  bool top_shows(const std::string& pattern) const {
    return eventually([&] {
      return ::testing::Value(cluster.tarn({"top", "--interval", "0.1"}).out,
                              ContainsRegex(pattern));
    });
  }

  static bool says(const Process& program, const std::string& text) {
    return eventually([&] { return program.err().find(text) != std::string::npos; });
  }
};

TEST_F(Classes, AreTakenOnlyAsGranted) {
  const Command reserved = in_class("reserved", tenant(ann, "sum", "a"));
  EXPECT_THAT(run(reserved), fails_saying("the highest class of ann is normal"));
  EXPECT_THAT(run(in_class("urgent", reserved)), fails_saying("TARN_CLASS is \"urgent\""));
  EXPECT_EQ(run(in_class("background", reserved)).out, kSum);
  EXPECT_THAT(tarn_as(ann, {"user", "class", "ann", "reserved"}), fails_saying("operator"));
  EXPECT_THAT(cluster.tarn({"user", "class", "ann", "first"}), fails_saying("no class"));
  EXPECT_THAT(cluster.tarn({"user", "class", "zoe", "reserved"}), fails_saying("no user"));

  ASSERT_THAT(cluster.tarn({"user", "class", "ann", "reserved"}), succeeds());
  for (const int node : {0, 1, 2}) cluster.kill(node);
  cluster.restart();
  EXPECT_THAT(cluster.tarn({"user", "list"}).out, ContainsRegex("ann [^\n]* reserved\n"));
  EXPECT_EQ(run(reserved).out, kSum);

  ASSERT_THAT(cluster.tarn({"user", "class", "ann", "background"}), succeeds());
  EXPECT_THAT(run(in_class("normal", reserved)), fails_saying("is background"));
  EXPECT_EQ(run(tenant(ann, "sum", "a")).out, kSum);
}

TEST_F(Classes, AreTakenFromARunningProgram) {
  ASSERT_THAT(cluster.tarn({"user", "class", "ann", "reserved"}), succeeds());
  const Process program(in_class("reserved", tenant(ann, "sum-forever", "a")));
  ASSERT_TRUE(top_shows("tenant +ann +reserved"));
  ASSERT_THAT(cluster.tarn({"user", "class", "ann", "normal"}), succeeds());
  EXPECT_TRUE(top_shows("tenant +ann +normal"));
  const std::size_t printed = program.out().size();
  EXPECT_TRUE(eventually([&] { return program.out().size() > printed; }));
}

TEST_F(Classes, MakeALowerOneGiveWayButNotStop) {
  ASSERT_THAT(cluster.tarn({"share", "a", "bob"}), succeeds());
  const Process first(in_class("reserved", tenant(cluster.config(), "hang", "a")));
  const Process second(tenant(bob, "work-forever", "a"));
  EXPECT_TRUE(says(second, "tarn: giving way to tenant (operator, reserved)\n"));
  EXPECT_TRUE(top_shows("tenant +bob +normal [^\n]* giving way to tenant"));
  const std::size_t printed = second.out().size();
  EXPECT_TRUE(eventually([&] { return second.out().size() > printed; }));
  EXPECT_EQ(first.err(), "");
}

class ClassesWithTurns : public Classes {
 protected:
  ClassesWithTurns() : Classes("128M") {}

  void expect_turn_behind(const std::string& verb) const {
    std::list<Process> endless;
    for (int count = 0; count < 3; ++count) endless.emplace_back(tenant(ann, verb, "a"));
    EXPECT_TRUE(top_shows("waiting for memory on node [0-2], behind tenant \\(ann, normal\\)"));
    EXPECT_EQ(run(tenant(ann, "work", "a")).out, kSum);
  }
};

TEST_F(ClassesWithTurns, QueueForMemoryBehindProgramsThatNeverEnd) {
  expect_turn_behind("work-forever");
}

TEST_F(ClassesWithTurns, QueueForMemoryBehindBodiesThatHang) { expect_turn_behind("hang"); }

TEST_F(Classes, TakeNoTurnsAtMemoryThatIsTooSmallToGainBy) {
  std::list<Process> endless;
  for (int count = 0; count < 3; ++count) endless.emplace_back(tenant(ann, "work-forever", "a"));
  for (const Process& program : endless)
    ASSERT_TRUE(eventually([&] { return !program.out().empty(); }));
  for (int look = 0; look < 6; ++look)
    ASSERT_THAT(cluster.tarn({"top", "--interval", "0.5"}).out, Not(HasSubstr("waiting for")));
}

// An idle worker fits, even with a sanitizer's memory.
class ClassesWithRoom : public Classes {
 protected:
  ClassesWithRoom() : Classes("512M") {}
};

TEST_F(ClassesWithRoom, LetAnIdleProgramsWorkersGoUnseen) {
  constexpr std::size_t kEnoughToFill = 16;  // Each wants at least 32 MiB.
  Process notebook(tenant(ann, "sum-at-signals", "a"));
  ASSERT_TRUE(eventually([&] { return notebook.out() == kSum; }));
  ASSERT_TRUE(top_shows("tenant +ann [^\n]* idle\n"));
  {
    std::list<Process> others;
    EXPECT_TRUE(eventually([&] {
      if (others.size() < kEnoughToFill) others.emplace_back(tenant(cluster.config(), "hang", "a"));
      return ::testing::Value(cluster.tarn({"status"}).out, Not(HasSubstr(" ann ")));
    }));
  }
  notebook.signal(SIGUSR1);
  EXPECT_TRUE(eventually([&] { return notebook.out() == std::string(kSum) + kSum; }));
  EXPECT_EQ(notebook.err(), "");
}

}  // namespace
}  // namespace tarn::testing
