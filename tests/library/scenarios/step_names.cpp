// Which arrays a step's name belongs to, and what settling it rules out.
#include "scenario.hpp"

namespace tarn::scenario {
namespace {

using Line = Array<Index, 1>;

TEST(Steps, FollowTheirArraysThroughAnotherProgramsRenames) {
  const Line a = create<Index>("follow/draft", Domain{4});
  const auto job = [&] { return step(named("follow"), [&] { a(0) += 1; }); };
  in_programs(1, [](int) { tarn::rename("follow/draft", "follow/state"); });
  EXPECT_TRUE(job());
  create<Index>("follow/draft", Domain{4});
  EXPECT_FALSE(job());

  tarn::rename("follow/state", "follow/moved");
  tarn::rename("follow/moved", "follow/old");
  EXPECT_FALSE(job());
  for (const char* name : {"follow/state", "follow/moved"}) {
    create<Index>(name, Domain{4});
    EXPECT_THAT(error_from(job), AllOf(HasSubstr(name), HasSubstr("has since been renamed")));
    tarn::remove(name);
  }
  EXPECT_EQ(Index(a(0)), 1);
}

TEST(Steps, ThatWroteNothingRunAgainOnlyForNewArrays) {
  for (const bool overlaps : {false, true}) {
    const std::string name = overlaps ? "idle and overlapped" : "idle";
    fresh<Index>("scratch", Domain{4});
    Line output = fresh<Index>("output", Domain{4});
    int runs = 0;
    const auto job = [&](Index amount) {
      const auto closure = [&] {
        ++runs;
        if (amount != 0) output(0) += amount;
      };
      return overlaps ? step_async(named(name), closure).wait() : step(named(name), closure);
    };
    EXPECT_TRUE(job(0));
    EXPECT_FALSE(job(1));
    EXPECT_EQ(runs, 1);

    // A job that resumes may make its scratch arrays anew.
    tarn::remove("scratch");
    EXPECT_FALSE(job(1));
    EXPECT_EQ(Index(output(0)), 0);

    tarn::remove("idle output");
    tarn::rename("output", "idle output");
    output = create<Index>("output", Domain{4});
    EXPECT_TRUE(job(5));
    EXPECT_FALSE(job(7));
    EXPECT_EQ(Index(output(0)), 5);
  }
}

TEST(Steps, ThatWroteNothingFailIfTheyNowWriteOldAndNewArrays) {
  const Line kept = fresh<Index>("kept", Domain{4});
  fresh<Index>("anew", Domain{4});
  EXPECT_TRUE(step(named("old and new"), [] {}));
  const Line anew = fresh<Index>("anew", Domain{4});
  EXPECT_THAT(error_from([&] { step(named("old and new"), [&] { kept(0) = anew(0) = 1; }); }),
              HasSubstr("Remove the others"));
}

TEST(Steps, MayRunAfterTheirNameWasSettledAsNotApplied) {
  const Line a = fresh<Index>("a", Domain{4});
  EXPECT_FALSE(settle("asked first"));
  EXPECT_TRUE(step(named("asked first"), [&] { a(0) += 1; }));
  EXPECT_TRUE(settle("asked first"));
  EXPECT_EQ(Index(a(0)), 1);
}

}  // namespace
}  // namespace tarn::scenario
