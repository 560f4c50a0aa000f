// Deferred steps: what they mean, and which of their loops run together.
#include <unistd.h>

#include <cfenv>
#include <cmath>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

using ::testing::internal::CaptureStderr;
using ::testing::internal::CaptureStdout;
using ::testing::internal::GetCapturedStderr;
using ::testing::internal::GetCapturedStdout;
using Line = Array<Index, 1>;

constexpr Index kSize = 320;

Index setting = 0;
std::vector<Index> large_table;

Line line(const std::string& name, Index size = kSize) { return fresh<Index>(name, spread(size)); }

void fill(const Line& a, Index value) {
  forall(a.domain(), [=](Index i) { a(i) = value; });
}

void fail_at(Index where) {
  forall(spread(kSize), [=](Index i) {
    if (i == where) throw std::runtime_error("bad cell " + std::to_string(i));
  });
}

Later<Index> total_of(const Line& a) {
  return reduce_later(a.domain(), sum, [=](Index i) -> Index { return a(i); });
}

// How many loops `work` has run in convoys of this length. These suites have TARN_REPORT=2.
std::size_t run_together(int length, const std::function<void()>& work) {
  CaptureStderr();
  work();
  const std::string report = GetCapturedStderr();
  const std::string mark = "together=" + std::to_string(length);
  std::size_t count = 0;
  for (std::size_t at = 0; (at = report.find(mark, at)) != std::string::npos; ++at) ++count;
  return count;
}

TEST(DeferredSteps, KeepTheOrderOfLoopsAndWrites) {
  const Line a = line("a"), b = line("b"), c = line("c");
  const auto grid = fresh<Index>("grid", Domain{kSize, 3});
  const auto work = [&] {
    fill(a, 1);
    a(3) = 5;
    forall(b.domain(), [=](Index i) { b(i) = a(kSize - 1 - i) + i; });
    a.put({{4}, {2}}, std::vector<Index>{7, 8});
    a(4) += 1;
    stencil(a, Stencil<1>(1, {Edge::wrap}, 3), [](auto u) { return u(-1) + 2 * u(1); });
    forall(grid.domain(), [=](Index i, Index j) { grid(i, j) = a(i) * j + b(i); });
    reduce(grid.domain(), along(c, 1), sum, [=](Index i, Index j) -> Index { return grid(i, j); });
    c(0) = c(1) + total_of(b).get();
    fill(b, on(c(0), [=]() -> Index { return c(0); }));
    forall(c.domain(), [=](Index i) { c(i) += b(i); });
  };
  step(work);
  const std::vector<Index> expected = c.get();
  for (int run = 0; run < 2; ++run) {
    for (const Line& array : {a, b, c}) fill(array, 0);
    step(deferred, work);
    EXPECT_EQ(c.get(), expected);
  }
}

TEST(DeferredSteps, CombineWithOtherOptionsAndWithOverlapping) {
  const Line a = line("a");
  const auto add = [&] { forall(a.domain(), [=](Index i) { a(i) += 1; }); };
  const std::string name = "deferred " + std::to_string(getpid());
  EXPECT_TRUE(step(deferred | named(name) | exclusive(a), add));
  EXPECT_FALSE(step(named(name) | deferred, add));
  step_async(deferred, add);
  EXPECT_TRUE(step_async(deferred, add).wait());
  step([&] { step(deferred, add); });
  step(deferred, [&] {
    add();
    step(add);
    step(deferred, add);
  });
  EXPECT_THAT(a.get(), Each(7));
}

TEST(DeferredSteps, ThrowTheEarliestFailureAtEveryWaitAndWriteNothing) {
  const Line a = line("a"), b = line("b");
  std::optional<Later<Index>> total;
  bool has_ended = false;
  const auto closure = [&] {
    fill(a, 1);
    fail_at(300);
    fail_at(2);
    total = total_of(b);
    b(0) = 1;
    EXPECT_THAT(error_from([&] { total->get(); }), HasSubstr("bad cell 300"));
    fill(b, 2);
    EXPECT_THAT(error_from([&] { return Index{b(0)}; }), HasSubstr("bad cell 300"));
    EXPECT_THAT(error_from([&] { b.get(); }), HasSubstr("bad cell 300"));
    has_ended = true;
  };
  EXPECT_THAT(error_from([&] { step(deferred, closure); }), HasSubstr("bad cell 300"));
  EXPECT_TRUE(has_ended);
  EXPECT_THAT(error_from([&] { total->get(); }), HasSubstr("was dropped"));
  EXPECT_THAT(a.get(), Each(0));
  EXPECT_THAT(b.get(), Each(0));
}

TEST(DeferredSteps, ThatFailWithinAnotherLeaveItToGoOn) {
  const Line a = line("a"), b = line("b");
  const auto inner = [&] {
    fill(a, 2);
    fill(b, 2);
    fail_at(7);
  };
  step([&] {
    fill(a, 1);
    EXPECT_THAT(error_from([&] { step(deferred, inner); }), HasSubstr("bad cell 7"));
    b(0) = a(0) + b(1);
  });
  EXPECT_THAT(a.get(), Each(1));
  EXPECT_EQ(Index{b(0)}, 1);
}

TEST(DeferredSteps, GiveEachLoopTheStateAtItsCall) {
  const Line a = line("a"), b = line("b");
  const auto thirds = fresh<double>("thirds", spread(kSize));
  const auto copy_to = [](const Line& to) {
    forall(to.domain(), [=](Index i) { to(i) = setting; });
  };
  for (const Index first : {1, 3}) {
    step(deferred, [&] {
      setting = first;
      copy_to(a);
      setting = first + 1;
      copy_to(b);
      std::fesetround(FE_UPWARD);
      forall(thirds.domain(), [=](Index i) { thirds(i) = 1 / static_cast<double>(i + 3); });
      std::fesetround(FE_TONEAREST);
      setting = 0;
    });
    EXPECT_THAT(a.get(), Each(first));
    EXPECT_THAT(b.get(), Each(first + 1));
    EXPECT_EQ(double{thirds(0)}, std::nextafter(1.0 / 3, 1));
  }
}

TEST(DeferredSteps, RefuseABodyThatWritesAGlobal) {
  const Line a = line("a");
  const auto count = [] { forall(spread(kSize), [](Index) { ++setting; }); };
  const auto closure = [&] {
    fill(a, 1);
    count();
  };
  setting = 0;
  EXPECT_THAT(error_from([&] { step(deferred, closure); }),
              AllOf(HasSubstr("deferred step"), HasSubstr("setting")));
  EXPECT_EQ(setting, 0);
  step(deferred, [&] { step(count); });
  EXPECT_EQ(setting, kSize);
  EXPECT_THAT(error_from([&] { step(deferred, closure); }), HasSubstr("deferred step"));
  EXPECT_THAT(a.get(), Each(0));
}

Index square_of(Index i) {
  static const std::vector<Index> kSquares = [] {
    std::vector<Index> squares(kSize);
    for (Index k = 0; k < kSize; ++k) squares[k] = k * k;
    return squares;
  }();
  return kSquares[i];
}

TEST(DeferredSteps, LetBodiesInitialiseAStatic) {
  const Line a = line("a"), b = line("b");
  step(deferred, [&] {
    forall(a.domain(), [=](Index i) { a(i) = square_of(i); });
    forall(b.domain(), [=](Index i) { b(i) = -square_of(i); });
  });
  EXPECT_EQ(Index{a(9)}, square_of(9));
  EXPECT_EQ(Index{b(9)}, -81);
}

TEST(DeferredSteps, PrintAtTheNextWaitInOrder) {
  const auto say = [](char letter) { forall(spread(64), [=](Index) { std::putchar(letter); }); };
  for (int run = 0; run < 2; ++run) {
    CaptureStdout();
    step(deferred, [&] {
      say('a');
      say('b');
      std::putchar('-');
    });
    EXPECT_EQ(GetCapturedStdout(), "-" + std::string(64, 'a') + std::string(64, 'b'));
  }
}

TEST(DeferredSteps, LeaveErrnoAtTheWait) {
  const auto roots = fresh<double>("roots", spread(kSize));
  const Line a = line("a");
  step(deferred, [&] {
    errno = 0;
    forall(roots.domain(), [=](Index i) { roots(i) = std::sqrt(static_cast<double>(i - 1)); });
    EXPECT_EQ(total_of(a).get(), 0);
    EXPECT_EQ(errno, EDOM);
  });
}

// Scattered reads, increments and calls, and then a scan.
TEST(DeferredSteps, RunIndependentLoopsTogether) {
  constexpr Index kField = Index{6} << 20, kPicks = 20'000;
  const Line field = fresh<Index>("field", spread(kField, 1 << 15));
  const Line found = fresh<Index>("found", spread(kPicks, 4096));
  const Line called = fresh<Index>("called", spread(kPicks, 4096));
  const Line hits = line("hits");
  forall(field.domain(), [=](Index i) { field(i) = static_cast<Index>(mix(i, 1) % kField); });
  const auto place = [](Index k) { return static_cast<Index>(mix(k, 2) % kField); };
  std::vector<Index> answers;
  const auto work = [&] {
    forall(found.domain(), [=](Index k) {
      found(k) = field(field(place(k)));
      hits(k % kSize) += 1;
    });
    forall(called.domain(), [=](Index k) {
      called(k) = on(field(place(-k)), [=]() -> Index { return field(place(-k)); });
    });
    const auto least =
        reduce_later(Domain{kPicks}, min, [=](Index k) -> Index { return field(place(3 * k)); });
    const auto all = total_of(field);
    const std::array sums{total_of(found), total_of(called)};
    answers = {least.get(), all.get(), sums[0].get(), sums[1].get()};
  };
  step(work);
  const std::vector<Index> expected = answers;
  for (int run = 0; run < 2; ++run) {
    fill(found, 0);
    EXPECT_EQ(run_together(4, [&] { step(deferred, work); }), 4);
    EXPECT_EQ(answers, expected);
  }
  EXPECT_EQ(total_of(hits).get(), 3 * kPicks);
}

// An array with more elements than a loop has iterations is at first taken to be only read.
TEST(DeferredSteps, AreRightAfterAWrongGuess) {
  const Line wide = line("wide"), a = line("a", 16), b = line("b", 16);
  const auto write = [&](Index value) {
    forall(spread(16), [=](Index i) { wide(i * 20) = value; });
  };
  for (const Index value : {1, 2}) {
    step(deferred, [&] {
      write(value);
      forall(a.domain(), [=](Index i) { a(i) = wide(300 - i * 20); });
    });
    EXPECT_THAT(a.get(), Each(value));
  }
  step(deferred, [&] {
    forall(spread(16), [=](Index i) { wide(i) = 3; });
    forall(spread(16), [=](Index i) { wide(15 - i) += 1; });
    forall(b.domain(), [=](Index i) {
      if (wide(i) != 4) std::abort();
      b(i) = 1;
    });
  });
  EXPECT_THAT(b.get(), Each(1));
}

TEST(DeferredSteps, EndThoughALoopNeverWouldOnOlderValues) {
  const Line wide = line("wide"), a = line("a", 16);
  step(deferred, [&] {
    forall(spread(16), [=](Index i) { wide(i) = 1; });
    forall(a.domain(), [=](Index i) {
      const Index stride = wide(i);
      volatile Index reached = 0;
      while (reached < 5) reached = reached + stride;
      a(i) = reached;
    });
  });
  EXPECT_THAT(a.get(), Each(5));
}

TEST(DeferredSteps, LetALaterLoopWriteWhatAnEarlierReads) {
  const Line wide = line("wide");
  fill(wide, 1);
  const auto work = [&] {
    const Later<Index> before = total_of(wide);
    fill(wide, 2);
    EXPECT_EQ(before.get(), kSize);
  };
  EXPECT_EQ(run_together(2, [&] { step(deferred, work); }), 2);
  EXPECT_THAT(wide.get(), Each(2));
}

TEST(DeferredSteps, ConflictOverWhatAnyLoopOfAConvoyHasRead) {
  const Line a = line("a"), b = line("b");
  const auto work = [&] {
    fill(b, 1);
    total_of(a).get();
    from_outside([&] { a(77) = 1; });
  };
  EXPECT_THROW(step(deferred, work), Conflict);
}

// It comes last, as large tables travel with every later loop.
TEST(DeferredSteps, SeeALargeTableAsItWasAtTheirCall) {
  const Line a = line("a"), b = line("b");
  const auto copy_to = [](const Line& to) {
    forall(to.domain(), [=](Index i) { to(i) = large_table[i * 1000]; });
  };
  step(deferred, [&] {
    large_table.assign(kSize * 1000, 1);
    copy_to(a);
    std::ranges::fill(large_table, 2);
    copy_to(b);
    std::ranges::fill(large_table, 3);
  });
  EXPECT_THAT(a.get(), Each(1));
  EXPECT_THAT(b.get(), Each(2));
}

}  // namespace
}  // namespace tarn::scenario
