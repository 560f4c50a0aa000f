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
    EXPECT_THAT(error_from(job), AllOf(HasSubstr(name), HasSubstr("another array is now")));
    tarn::remove(name);
  }
  EXPECT_EQ(Index(a(0)), 1);
}

TEST(Steps, ThatWroteNothingAreSkippedOnlyBesideTheSameArrays) {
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
    tarn::remove("scratch");
    EXPECT_FALSE(job(1));

    tarn::remove("idle output");
    tarn::rename("output", "idle output");
    output = create<Index>("output", Domain{4});
    EXPECT_THAT(error_from([&] { job(5); }), HasSubstr("tarn job forget '" + name + "'"));
    EXPECT_EQ(runs, 1);
    EXPECT_TRUE(forget_job(name));
    EXPECT_TRUE(job(5));
    EXPECT_FALSE(job(7));
    EXPECT_EQ(Index(output(0)), 5);
  }
}

TEST(Steps, OfOneJobMayRunAtOnce) {
  const Line a = fresh<Index>("members", Domain{4});
  const Line b = fresh<Index>("more members", Domain{4});
  EXPECT_TRUE(step(named("members/0"), [&] {
    a(0) = Index(a(0)) + 1;
    from_outside([&] { EXPECT_TRUE(step(named("members/1"), [&] { b(0) = Index(b(0)) + 1; })); });
    EXPECT_THAT(error_from([] { forget_job("members"); }), HasSubstr("inside a step"));
  }));
  EXPECT_TRUE(settle("members/0") && settle("members/1"));
  EXPECT_TRUE(forget_job("members"));
  EXPECT_FALSE(forget_job("members") || accept_job("members") || settle("members/0"));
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
