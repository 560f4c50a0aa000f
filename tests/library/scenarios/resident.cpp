// Steps whose loops run in the program. The suite Resident must pass on the workers too.
#include <cfenv>
#include <chrono>
#include <csignal>
#include <numeric>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

using Line = Array<Index, 1>;
using Grid = Array<double, 2>;

// How many of the work's loops have run in the program, as TARN_REPORT=2 tells.
int resident_in(const std::function<void()>& work) {
  ::testing::internal::CaptureStderr();
  const std::string error = error_from(work);
  const std::string trace = ::testing::internal::GetCapturedStderr();
  EXPECT_EQ(error, "no error");
  int count = 0;
  for (std::size_t at = 0; (at = trace.find(" resident=", at + 1)) != std::string::npos;) ++count;
  return count;
}

int if_forced(int count) {
  return detail::flat::kIsCompiled && std::getenv("TARN_POLICY") == std::string_view("program")
             ? count
             : 0;
}

bool conflicts(const std::function<void()>& closure) {
  try {
    step(closure);
  } catch (const Conflict&) {
    return true;
  }
  return false;
}

void copy_element(const Line& to, Index at, const Line& from, Index source) {
  forall(Domain{1}, [=](Index) { to(at) = from(source) + 1; });
}

TEST(Resident, AStepConflictsOnlyOverTheBlocksThatItHasRead) {
  const Line a = fresh<Index>("a", spread(160)), b = fresh<Index>("b", spread(160));
  for (const Index changed : {0, 15, 16, 100}) {
    const auto closure = [&] {
      copy_element(b, 40, a, 3);
      from_outside([&] { a(changed) = 7, b(41) = changed; });
    };
    EXPECT_EQ(resident_in([&] { EXPECT_EQ(conflicts(closure), changed < 16) << changed; }),
              if_forced(1));
    EXPECT_EQ(+b(41), changed);
  }
  EXPECT_EQ(+b(40), 1);
}

TEST(Resident, AStepWritesNoBlockThatItsBodiesLeaveAlone) {
  const Line a = fresh<Index>("a", spread(160)), b = fresh<Index>("b", spread(160));
  const auto inner = [&] {
    forall(a.domain(), [=](Index i) {
      if (a(i) == 0 && i % 80 < 16) a(i) = 5;
    });
  };
  EXPECT_FALSE(conflicts([&] {
    b(0) = a(20);
    from_outside([&] { EXPECT_EQ(resident_in([&] { step(inner); }), if_forced(1)); });
  }));
  EXPECT_EQ(reduce(a.domain(), sum, [=](Index i) { return +a(i); }), 160);
}

TEST(Resident, IncrementsAndAssignmentsMergeWithThoseOfOthers) {
  const Line own = fresh<Index>("a", spread(160)), far = fresh<Index>("b", spread(160));
  const auto real = fresh<double>("c", spread(160));
  const auto closure = [&] {
    for (int k = 0; k < 3; ++k)
      forall(own.domain(), [=](Index i) {
        i % 2 == 0 ? own(i) += i : void(own(i) = -1);
        far(i / 10) += 1;
      });
    own(2) += 100;
    for (const double term : {1e16, -1e16}) forall(Domain{1}, [=](Index) { real(5) += term; });
    from_outside([&] { own(2) += 1000, own(3) = 9, far(0) += 1000, far(16) = 9, real(5) += 2.5; });
  };
  EXPECT_EQ(resident_in([&] { EXPECT_FALSE(conflicts(closure)); }), if_forced(3));
  EXPECT_THAT(own.get({{2}, {3}}), ElementsAre(1106, -1, 12));
  EXPECT_THAT(far.get({{0}, {2}}), ElementsAre(1030, 30));
  EXPECT_EQ(+far(16), 9);
  EXPECT_EQ(+real(5), 2.5 + 1e16 - 1e16);
}

// Opening an array moves the step to a new snapshot.
TEST(Resident, ACopyIsNotReadOnceItsSnapshotHasBeenReplaced) {
  const Line a = fresh<Index>("a", spread(160));
  tarn::remove("late"), tarn::remove("late by element");
  for (const bool by_loop : {false, true}) {
    a(100) = 0;
    step([&] {
      copy_element(a, 0, a, 1);
      from_outside([&] { a(100) = 50; });
      const Line late = create<Index>(by_loop ? "late" : "late by element", spread(16));
      copy_element(late, 0, late, 1);
      by_loop ? copy_element(a, 2, a, 100) : void(a(2) = a(100) + 1);
    });
    EXPECT_THAT(a.get({{0}, {3}}), ElementsAre(1, 0, 51));
  }
}

// A replay gives `drawn` other values. The inner step's failure causes one.
TEST(Resident, WhatComesOfABodyThatDoesNotRepeatItselfIsComputedAgainWithIt) {
  const Line drawn = fresh<Index>("a", spread(160)), first = fresh<Index>("b", spread(160)),
             second = fresh<Index>("c", spread(160));
  const auto copy = [](const Line& to, const Line& from) {
    forall(to.domain(), [=](Index i) { to(i) = from(i); });
  };
  step([&] {
    forall(drawn.domain(), [=](Index i) {
      drawn(i) = std::chrono::steady_clock::now().time_since_epoch().count();
    });
    copy(first, drawn), copy(second, first);
    const auto fails = [&] {
      forall(Domain{1}, [=](Index) { first(0) = unwatched(); });
      throw Error("no");
    };
    EXPECT_EQ(error_from([&] { step(fails); }), "no");
  });
  EXPECT_EQ(first.get(), drawn.get());
  EXPECT_EQ(second.get(), drawn.get());
}

TEST(Resident, AnInnerStepThatFailsLeavesTheEarlierLoops) {
  const Line a = fresh<Index>("a", spread(160));
  step([&] {
    copy_element(a, 1, a, 0);
    const auto fails = [&] {
      copy_element(a, 2, a, 1);
      a(5) = 5;
      throw Error("no");
    };
    EXPECT_EQ(error_from([&] { step(fails); }), "no");
    copy_element(a, 3, a, 2);
  });
  EXPECT_THAT(a.get({{0}, {6}}), ElementsAre(0, 1, 0, 1, 0, 0));
}

// Each iteration does what its element of `what` says.
void misbehave(const Line& what, const Line& out) {
  forall(
      what.domain(),
      [=](Index i, const std::vector<Index>& list) {
        const Index kind = what(i);
        std::array<Index, 4> local{};
        local[kind == 4 ? list[1] : i % 4] = i;
        Index at = kind == 1 ? 1000 : i;
        while (kind == 5 && what(at) >= 0) at = (at + 1) % 160;
        out(at) = list[kind == 2 ? Index{1} << 58 : 0] / (kind - 3) + local[at % 4];
      },
      std::vector<Index>{30, Index{1} << 40});
}

TEST(Resident, ABodyThatCrashesOrNeverEndsFailsOnlyItsLoop) {
  const Line what = fresh<Index>("a", spread(160)), out = fresh<Index>("b", spread(160));
  step([&] {
    EXPECT_EQ(resident_in([&] { misbehave(what, out); }), if_forced(1));
    what(150) = 5;
    const std::array causes{"out of bounds", "signal 11", "signal 8", "crashed"};
    for (const Index kind : {1, 2, 3, 4}) {
      what(20) = kind;
      EXPECT_THAT(error_from([&] { misbehave(what, out); }),
                  AllOf(HasSubstr("at index (20)"), HasSubstr(causes.at(kind - 1))));
      what(150) = 0;
    }
    what(20) = 0;
    EXPECT_EQ(resident_in([&] { misbehave(what, out); }), if_forced(1));
  });
  EXPECT_EQ(+out(20), 10);
  EXPECT_EQ(std::signal(SIGSEGV, SIG_DFL), SIG_DFL);
}

void take_roots(const Grid& a) {
  forall(a.domain(), [=](Index y, Index x) { a(y, x) = std::sqrt(a(y, x) + 1) / 3; });
}

TEST(Resident, LoopsRespectTheStateOfTheProgram) {
  const Grid a = fresh<double>("a", Domain{4, 40});
  const auto here = [&] { return resident_in([&] { step([&] { take_roots(a); }); }); };
  EXPECT_EQ(here(), if_forced(1));
  const auto earlier = std::signal(SIGFPE, [](int) { std::_Exit(1); });
  EXPECT_EQ(here(), 0);
  std::signal(SIGFPE, earlier);
  std::fesetround(FE_UPWARD);
  EXPECT_EQ(here(), 0);
  std::fesetround(FE_TONEAREST);
  step([&] {
    errno = ENOENT;
    take_roots(a);
    EXPECT_EQ(errno, ENOENT);
    a(2, 2) = -5;
    take_roots(a);
    EXPECT_EQ(errno, EDOM);
  });
}

TEST(Resident, StencilsGiveWhatTheyDoOnTheWorkers) {
  const auto body = [](auto u, auto v, auto in) {
    const auto [z, y, x] = u.index();
    return std::tuple(u(1, 0, -2) / 2 + v(0, -1, 2) + in(-1, 1, 1) + double(x - y * z),
                      v(0, 1, -1) + 1);
  };
  const std::array edges{Edge::wrap, Edge::clamp, Edge::reflect, Edge::fixed};
  for (const Domain<3> domain : {Domain{3, 70, 9}, Domain{2, 1, 3}, Domain{4, 3, 4200}}) {
    const auto u = fresh<double>("a", domain);
    const auto v = fresh<std::int16_t>("b", domain);
    const auto in = fresh<float>("c", domain);
    std::vector<float> values(domain.size());
    std::iota(values.begin(), values.end(), 0.5F);
    in.put(values);
    for (int k = 0; k < 8; ++k) {
      const Stencil<3> shape({1, 1, 2}, {edges.at(mix(k, 1) % 4), edges.at(k / 2), edges.at(k % 4)},
                             k % 3 + 1);
      const auto sweep = [&] { stencil(std::tuple(u, v), shape, body, in); };
      const auto before = std::pair(u.get(), v.get());
      sweep();
      const auto wanted = std::pair(u.get(), v.get());
      u.put(before.first), v.put(before.second);
      EXPECT_EQ(resident_in([&] { step(sweep); }), if_forced(1));
      ASSERT_EQ(std::pair(u.get(), v.get()), wanted) << k;
    }
    const Stencil<3> narrow(1, {Edge::wrap, Edge::wrap, Edge::wrap});
    EXPECT_THAT(error_from([&] { step([&] { stencil(std::tuple(u, v), narrow, body, in); }); }),
                HasSubstr("radius"));
  }
}

// An array that launches have only written is not fetched, so the first read must fetch it.
TEST(ResidentByChoice, AnArrayThatWasOnlyWrittenIsReadAsItIs) {
  const Line counts = fresh<Index>("a", spread(160)), copy = fresh<Index>("b", spread(160));
  for (const bool by_loop : {true, false}) {
    forall(counts.domain(), [=](Index i) { counts(i) = 1000 + i; });
    Index loops = 0;
    step([&] {
      const auto count = [&] { forall(Domain{4}, [=](Index k) { counts(k * 40) += 1; }); };
      for (int here = 0; loops < (detail::flat::kIsCompiled ? 50000 : 20) && here < 50; ++loops)
        here += resident_in(count);
      from_outside([&] { counts(41) += 5; });
      if (by_loop) forall(Domain{2}, [=](Index k) { copy(k) = counts(k); });
      EXPECT_EQ(+(by_loop ? copy : counts)(0), 1000 + loops);
      EXPECT_EQ(+(by_loop ? copy : counts)(1), 1001);
      count(), ++loops;
    });
    EXPECT_EQ(+counts(40), 1040 + loops);
    EXPECT_EQ(+counts(41), 1046);
  }
}

TEST(ResidentByChoice, ALongStepOfSmallLoopsComesToTheProgramAndAShortOneDoesNot) {
  const Line a = fresh<Index>("a", spread(160));
  EXPECT_EQ(resident_in([&] { step([&] { copy_element(a, 1, a, 0); }); }), 0);
  int count = 0;
  Index loops = 0;
  step([&] {
    for (; loops < (detail::flat::kIsCompiled ? 50000 : 200) && count < 100; ++loops)
      count += resident_in([&] { copy_element(a, 0, a, 0); });
  });
  EXPECT_EQ(count, detail::flat::kIsCompiled ? 100 : 0);
  EXPECT_EQ(+a(0), loops);
}

}  // namespace
}  // namespace tarn::scenario
