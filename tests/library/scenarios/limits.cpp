// What happens when memory or disks are too small.
#include <unistd.h>

#include <csignal>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

constexpr Index kMebi = Index{1} << 20;
using Line = Array<std::uint64_t, 1>;

// With values that don't compress.
void fill(const Line& a, Index first, Index count, std::uint64_t salt) {
  if (first == 0 && count == a.domain().size())
    return forall(a.domain(), [=](Index i) { a(i) = mix(i, salt); });
  forall(Domain{count}, [=](Index i) { a(first + i) = mix(first + i, salt); });
}

void expect_filled(const Line& a, std::uint64_t salt) {
  EXPECT_EQ(reduce(a.domain(), sum, [=](Index i) { return Index{a(i) != mix(i, salt)}; }), 0);
}

// Three nodes have 64 MiB of memory each, and 160 MiB of disk.
const auto kNoRoom = AllOf(HasSubstr("--disk allows 160 MiB"), HasSubstr("--memory"));

TEST(SmallMemory, RefusesALoopThatWritesTooMuch) {
  const Line a = fresh<std::uint64_t>("a", Domain{Index{1} << 36});
  const auto error_of = [&](auto body) { return error_from([&] { forall(a.domain(), body); }); };
  EXPECT_THAT(error_of([=](Index i) { a(i) = mix(i, 1); }), kNoRoom);
  EXPECT_THAT(error_of([=](Index i) { a(i ^ 1) = mix(i, 1); }), kNoRoom);
  EXPECT_THAT(error_of([=](Index i) { a(i) += mix(i, 1); }), kNoRoom);
  EXPECT_THAT(error_of([=](Index i) {
                if (i % 2 == 0) a(i) = mix(i, 1);
              }),
              kNoRoom);
  EXPECT_THAT(a.get({{0}, {100}}), Each(0));
}

// Each block that these change is held whole: 1 GiB in all, which fits only on the disks, and there
// only if it is encoded.
TEST(SmallMemory, SavesALoopThatWritesSparsely) {
  const Line a = fresh<std::uint64_t>("a", Domain{Index{1} << 36});
  const Domain written{4 * kMebi};
  forall(written, [=](Index i) { a(i * 32) = 1; });
  const auto is_wrong = [=](Index i) { return Index{a(i * 32) != 1 || a(i * 32 + 1) != 0}; };
  EXPECT_EQ(reduce(written, sum, is_wrong), 0);
}

TEST(SmallMemory, RefusesALoopThatWritesSparselyButTooMuch) {
  const Line a = fresh<std::uint64_t>("a", Domain{Index{1} << 36});
  const auto body = [=](Index i) { a(i * 32) = mix(i, 1); };
  EXPECT_THAT(error_from([&] { forall(Domain{2048 * kMebi}, body); }), kNoRoom);
  EXPECT_THAT(a.get({{0}, {100}}), Each(0));
}

TEST(SmallMemory, RefusesALoopThatWritesTooManyBlocks) {
  const Line a = fresh<std::uint64_t>("a", spread(Index{1} << 24));
  EXPECT_THAT(error_from([&] { forall(Domain{kMebi}, [=](Index i) { a(i * 16) = 1; }); }),
              AllOf(HasSubstr("48 MiB"), HasSubstr("--memory")));
  EXPECT_THAT(a.get({{0}, {100}}), Each(0));
}

TEST(SmallMemory, RefusesAnIterationThatWritesTooMuch) {
  const Line a = fresh<std::uint64_t>("a", Domain{Index{1} << 36});
  const auto everything = [=] {
    for (Index i = 0; i < a.domain().size(); ++i) a(i) = 1;
  };
  EXPECT_THAT(error_from([&] { on(a(0), everything); }), HasSubstr("at most 131072 elements"));
}

TEST(SmallMemory, LetsAStepGoOnAfterARefusal) {
  const Line a = fresh<std::uint64_t>("a", Domain{Index{1} << 36});
  step([&] {
    a(0) = 5;
    EXPECT_THAT(error_from([&] { fill(a, 0, a.domain().size(), 1); }), kNoRoom);
    a(1) = a(0);
  });
  EXPECT_THAT(a.get({{0}, {3}}), ElementsAre(5, 5, 0));
}

TEST(SmallMemory, RefusesAStepThatKeepsTooMuch) {
  const Line a = fresh<std::uint64_t>("a", Domain{kMebi});
  const std::vector<std::uint64_t> values(kMebi, 7);
  const auto put_for_ever = [&] {
    while (true) a.put(values);
  };
  EXPECT_THAT(error_from([&] { step(put_for_ever); }), HasSubstr("may keep 192 MiB"));
  EXPECT_THAT(a.get(), Each(0));
}

TEST(SmallMemory, HoldsAStepThatIncrementsTheSameElementsManyTimes) {
  const Line a = fresh<std::uint64_t>("a", Domain{kMebi / 2});
  step([&] {
    for (int round = 0; round < 40; ++round)
      forall(a.domain(), [=](Index i) { a(kMebi / 2 - 1 - i) += 1; });
  });
  EXPECT_THAT(a.get(), Each(40));
}

TEST(SmallMemory, TakesMoreThanItHoldsInOverlappedSteps) {
  constexpr Index kSlab = 2 * kMebi;
  const Line a = fresh<std::uint64_t>("a", spread(16 * kSlab, kMebi / 8));
  const std::vector<std::uint64_t> values(kSlab, 1);
  for (Index first = 0; first < a.domain().size(); first += kSlab)
    step_async([&] { a.put({{first}, {kSlab}}, values); });
  EXPECT_EQ(reduce(Domain{16}, sum, [=](Index slab) { return a(slab * kSlab); }), 16);
}

// The values compress to almost nothing, but may be spilled as they are.
TEST(SmallMemory, TakesMoreThanItsDisksCouldSpillInOverlappedSteps) {
  constexpr Index kSlab = 6 * kMebi;
  const Line a = fresh<std::uint64_t>("a", spread(12 * kSlab, kMebi / 8));
  for (Index first = 0; first < a.domain().size(); first += kSlab)
    step_async([&] { forall(Domain{kSlab / 32}, [=](Index i) { a(first + 32 * i) = 1; }); });
  EXPECT_EQ(reduce(Domain{12}, sum, [=](Index slab) { return a(slab * kSlab); }), 12);
}

// As SmallMemory, with values that don't compress. Another program clears each saved slab, so the
// store has room, but the steps' workspace keeps them until it is full.
TEST(FullSpillFiles, SendOverlappedStepsToANewWorkspace) {
  constexpr Index kSlab = 3 * kMebi;
  constexpr int kSlabs = 36;
  const Line a = fresh<std::uint64_t>("a", spread(kSlabs * kSlab, kMebi / 8));
  const Role check_and_clear = [](int slab) {
    const Line mine = open<std::uint64_t, 1>("a");
    const Index first = slab * kSlab;
    const auto is_wrong = [=](Index i) { return Index{mine(first + i) != mix(first + i, 1)}; };
    EXPECT_EQ(reduce(Domain{kSlab}, sum, is_wrong), 0);
    forall(Domain{kSlab}, [=](Index i) { mine(first + i) = 0; });
  };
  const auto clear_when_saved = [&](const Saving& saving, int slab) {
    saving.wait();
    const testing::Outcome outcome = start_program(check_and_clear, slab)->wait();
    EXPECT_EQ(outcome.exit_code, 0) << outcome;
  };
  Saving last;
  for (int slab = 0; slab < kSlabs; ++slab) {
    last = step_async([&] {
      if (slab > 0) clear_when_saved(last, slab - 1);
      fill(a, slab * kSlab, kSlab, 1);
    });
  }
  clear_when_saved(last, kSlabs - 1);
}

TEST(SmallMemory, RefusesArgumentsThatAreTooLarge) {
  const Line a = fresh<std::uint64_t>("a", Domain{1});
  const std::string huge(513 * kMebi, 'x');
  EXPECT_THAT(error_from([&] {
                on(
                    a(0), [](const std::string&) {}, huge);
              }),
              HasSubstr("the limit is 512 MiB"));
}

// Three nodes have 128 MiB each, and each holds every block.
TEST(SmallDisks, RefuseAWriteThatTheyCannotHoldAndThenServeOn) {
  const Line large = fresh<std::uint64_t>("large", Domain{24 * kMebi});
  EXPECT_THAT(error_from([&] { fill(large, 0, 24 * kMebi, 0); }), HasSubstr("disk"));
  EXPECT_EQ(reduce(large.domain(), max, [=](Index i) { return large(i); }), 0);
  EXPECT_TRUE(testing::eventually(
      [&] { return error_from([&] { fill(large, 0, kMebi, 0); }) == "no error"; }));
  tarn::remove("large");
}

// The disks hold two copies of the array, and not three.
TEST(SmallDisks, TakeBackTheSnapshotOfASuspendedProgramWhenFull) {
  constexpr Index kSize = 6 * kMebi;
  const Line a = fresh<std::uint64_t>("a", Domain{kSize});
  fill(a, 0, kSize, 1);
  const auto reader = start_program([](int) {
    const Line mine = open<std::uint64_t, 1>("a");
    const auto read = [&] {
      EXPECT_EQ(std::uint64_t{mine(0)}, mix(0, 1));
      std::puts("stopping");
      std::fflush(stdout);
      EXPECT_EQ(raise(SIGSTOP), 0);
      expect_filled(mine, 1);
    };
    EXPECT_THAT(error_from([&] { step(read); }), HasSubstr("lost its snapshot"));
  });
  ASSERT_TRUE(
      testing::eventually([&] { return reader->out().find("stopping") != std::string::npos; }));
  fill(a, 0, kSize, 2);
  sleep(4);  // Until then it counts as running.
  fill(a, 0, kSize, 3);
  reader->signal(SIGCONT);
  const testing::Outcome outcome = reader->wait();
  EXPECT_EQ(outcome.exit_code, 0) << outcome;
  expect_filled(a, 3);
  tarn::remove("a");
}

TEST(SmallDisks, HoldAnArrayThatIsRewrittenManyTimes) {
  const Line a = fresh<std::uint64_t>("a", Domain{kMebi / 2});
  for (std::uint64_t round = 1; round <= 100; ++round) fill(a, 0, kMebi / 2, round);
  expect_filled(a, 100);
}

}  // namespace
}  // namespace tarn::scenario
