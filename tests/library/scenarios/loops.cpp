// What reads and writes mean in a loop, and in `on`.
#include <cmath>
#include <cstdio>
#include <limits>
#include <numeric>
#include <thread>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

constexpr Index kSize = 1000;

// Element i holds i.
Array<Index, 1> counting(const std::string& name) {
  const auto a = fresh<Index>(name, spread(kSize));
  forall(a.domain(), [=](Index i) { a(i) = i; });
  return a;
}

template <class T, class Function>
void expect_elements(const Array<T, 1>& array, Function expected) {
  const std::vector<T> values = array.get();
  for (Index i = 0; i < std::ssize(values); ++i) ASSERT_EQ(values[i], expected(i)) << "at " << i;
}

TEST(Loops, ReadTheStateFromBeforeTheLoop) {
  const auto a = counting("a");
  forall(a.domain(), [=](Index i) { a(i) = a(kSize - 1 - i) + a((i + 1) % kSize); });
  expect_elements(a, [](Index i) { return kSize - 1 - i + (i + 1) % kSize; });
}

TEST(Loops, SeeEverythingSavedBeforeThem) {
  const auto a = counting("a");
  for (Index round = 1; round <= 5; ++round) {
    from_outside([&] { a(round * 100) += 1; });
    EXPECT_EQ(reduce(a.domain(), sum, [=](Index i) { return a(kSize - 1 - i) - i; }), round);
  }
}

TEST(Loops, FollowChainsOfDependentReads) {
  const auto next = fresh<Index>("next", spread(kSize));
  forall(next.domain(), [=](Index i) { next(i) = (i + 337) % kSize; });
  forall(next.domain(), [=](Index i) { next(i) = next(next(next(next(i)))); });
  expect_elements(next, [](Index i) { return (i + 4 * 337) % kSize; });
}

TEST(Loops, IterationsSeeTheirOwnWritesAndNoOthers) {
  const auto a = counting("a");
  const auto seen = fresh<Index>("seen", a.domain());
  forall(a.domain(), [=](Index i) {
    a(i) = 7;
    a(i) += 1;
    a((i + 500) % kSize) += 1000;
    seen(i) = a(i) + a((i + 500) % kSize) + a((i + 1) % kSize);
  });
  expect_elements(seen, [](Index i) { return 8 + (i + 500) % kSize + 1000 + (i + 1) % kSize; });
  expect_elements(a, [](Index) { return 1008; });
}

TEST(Loops, TheLaterIterationInRowMajorOrderWins) {
  const auto grid = Domain{30, 50}.distributed(Distribution::block_cyclic, {4, 4});
  const auto a = fresh<Index>("a", grid);
  forall(grid, [=](Index y, Index x) {
    a(y, x) = -1;
    a(0, 0) = 100 * y + x;
    if (y + x == 40) a(1, 1) = 100 * y + x;
    if (y == 0) a(29, 49) = 5;
  });
  EXPECT_EQ(Index(a(0, 0)), 2949);
  EXPECT_EQ(Index(a(1, 1)), 2911);
  EXPECT_EQ(Index(a(29, 49)), -1);
}

TEST(Loops, IncrementsCountOnTopOfTheWinningAssignmentOrTheOldValue) {
  const auto a = counting("a");
  forall(a.domain(), [=](Index i) {
    if (i == 400 || i == 600) a(1) = i;
    a(1) += 2;
    a(2) -= 3;
    ++a(3);
    a(4)++;
    --a(5);
  });
  EXPECT_THAT(a.get({{1}, {5}}), ElementsAre(2600, -2998, 1003, 1004, -995));
}

TEST(Loops, IntegerIncrementsWrap) {
  const auto small = fresh<std::int8_t>("small", Domain{2});
  const auto large = fresh<std::uint64_t>("large", Domain{1});
  forall(spread(kSize), [=](Index) {
    small(0) += 1;
    small(1) -= 1;
    large(0) -= 1;
  });
  EXPECT_THAT(small.get(), ElementsAre(-24, 24));
  EXPECT_THAT(large.get(), ElementsAre(-std::uint64_t{kSize}));
}

TEST(Loops, FloatIncrementsAreSummedExactlyAndRoundedOnce) {
  constexpr double kMax = std::numeric_limits<double>::max();
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  const auto a = fresh<double>("a", spread(7, 1));
  const auto single = fresh<float>("single", Domain{1});
  a.put(std::vector{0x1p53, 0.0, 0.0, -0.0, -0.0, 0.0, 0.0});
  single(0) = 0x1p24F;
  forall(spread(kSize), [=](Index i) {
    a(0) += 1;
    a(1) += i < 300 ? 1e300 : i < 700 ? 0.25 : -1e300;
    a(2) += i < 500 ? kMax : -kMax;
    a(3) += -0.0;
    a(4) += i == 77 ? 0.0 : -0.0;
    a(5) += i == 77 ? -kInfinity : kMax;
    a(6) += i == 77 ? kInfinity : i == 900 ? -kInfinity : 1;
    if (i < 2) single(0) += i == 0 ? 1 : 0x1p-60F;  // Rounding twice would lose both.
  });
  const std::vector<double> sums = a.get();
  EXPECT_THAT(sums, ElementsAre(0x1p53 + 1000, 100, 0, 0, 0, -kInfinity, ::testing::IsNan()));
  EXPECT_TRUE(std::signbit(sums[3]));
  EXPECT_FALSE(std::signbit(sums[4]));
  EXPECT_EQ(float(single(0)), 0x1p24F + 2);
}

TEST(Loops, OtherUpdatesAreAReadAndAnAssignment) {
  const auto a = counting("a");
  forall(a.domain(), [=](Index i) {
    a(i) *= 6;
    a(i) /= 2;
  });
  expect_elements(a, [](Index i) { return 3 * i; });
}

TEST(Loops, AnElementThatABodyReturnsIsReadThere) {
  const auto a = counting("a");
  EXPECT_EQ(reduce(a.domain(), max, [=](Index i) { return a(i); }), kSize - 1);
  const auto value = on(a(5), [=] { return a(5); });
  a(5) = 0;
  EXPECT_EQ(value, 5);
}

TEST(Loops, TakeVectorsAndStringsAsArguments) {
  const auto a = fresh<Index>("a", spread(kSize));
  std::vector<Index> table(1'000'000);
  std::iota(table.begin(), table.end(), 0);
  const std::vector<std::string> words{"", "tarn"};
  forall(
      a.domain(),
      [=](Index i, const std::vector<Index>& values, const std::vector<std::string>& texts,
          const std::optional<int>& offset) {
        a(i) = values[i * 1000] + std::ssize(texts[i % 2]) + offset.value_or(0);
      },
      table, words, std::optional(3));
  expect_elements(a, [](Index i) { return i * 1000 + i % 2 * 4 + 3; });
  EXPECT_EQ(reduce(
                Domain{3}, sum, [](Index i, const std::string& text) { return int{text[i]}; },
                std::string("\1\2\3")),
            6);
}

Index changed_number = 1;
std::vector<Index> changed_vector{1, 2, 3};

TEST(Loops, GetTheGlobalsThatMainChanged) {
  const auto total = [] {
    return reduce(spread(100), sum, [](Index) { return changed_number + changed_vector.back(); });
  };
  EXPECT_EQ(total(), 400);
  changed_number = 2;
  changed_vector.back() = 5;
  EXPECT_EQ(total(), 700);
  changed_vector.assign(10'000, 6);
  Index grown = 800;
  const std::string error = error_from([&] { grown = total(); });
  EXPECT_EQ(grown, 800);
  EXPECT_THAT(error, ::testing::AnyOf("no error", HasSubstr("global")));
}

TEST(Loops, BodiesMayPrintAndReadAClock) {
  const auto a = fresh<Index>("a", spread(64));
  forall(a.domain(), [=](Index i) {
    std::printf("iteration %d\n", static_cast<int>(i));
    a(i) = std::time(nullptr) > 0 ? 1 : 0;
  });
  EXPECT_THAT(a.get(), Each(1));
}

TEST(Loops, KeepEachIterationsExceptionsAndErrnoWhileItWaits) {
  const auto a = counting("a");
  const auto seen = fresh<Index>("seen", a.domain());
  forall(a.domain(), [=](Index i) {
    try {
      try {
        throw std::runtime_error(std::to_string(i));
      } catch (const std::exception&) {
        errno = static_cast<int>(i);
        const Index far = on(a(kSize - 1 - i), [=] { return a(kSize - 1 - i); });
        seen(i) = far + a((i + 16) % kSize) - (i + 16) % kSize;
        seen(i) += errno;
        throw;
      }
    } catch (const std::exception& error) {
      seen(i) += std::stoi(error.what()) - i + std::uncaught_exceptions();
    }
  });
  EXPECT_THAT(seen.get(), Each(kSize - 1));
}

TEST(Loops, KeepEachIterationsThreadLocalsWhileItWaits) {
  const auto a = counting("a");
  const auto seen = fresh<Index>("seen", a.domain());
  forall(a.domain(), [=](Index i) {
    thread_local std::vector<Index> scratch;
    thread_local Index offset = 7;
    scratch.assign(1, i);
    scratch.push_back(a(kSize - 1 - i));
    scratch.push_back(on(a(kSize - 1 - i), [=] { return offset; }));
    seen(i) = scratch[0] + scratch[1] + scratch[2] + std::ssize(scratch);
  });
  EXPECT_THAT(seen.get(), Each(kSize - 1 + 7 + 3));
}

TEST(Loops, OverNothingDoNothing) {
  forall(Domain{5, 0, 3}, [](Index, Index, Index) { std::abort(); });
  EXPECT_TRUE(fresh<float>("a", Domain{0, 7}).get().empty());
}

TEST(Calls, OutsideALoopAreALoopOfOneIteration) {
  const auto a = counting("a");
  const auto moved = on(
      a(0),
      [=](Index amount) {
        for (Index i = 0; i < kSize; i += 100) a(i) -= amount;
        return std::pair(std::string("done"), std::vector<Index>{a(0), a(900)});
      },
      Index{5});
  EXPECT_EQ(moved.first, "done");
  EXPECT_THAT(moved.second, ElementsAre(-5, 895));
  expect_elements(a, [](Index i) { return i % 100 == 0 ? i - 5 : i; });
}

TEST(Calls, ThatFailWriteNothing) {
  const auto a = counting("a");
  const int line = __LINE__ + 2;
  const std::string error =
      error_from([&] { on(a(3), [=] { throw std::runtime_error(std::to_string(a(3) = 77)); }); });
  EXPECT_THAT(error, AllOf(HasSubstr("loops.cpp:" + std::to_string(line)), HasSubstr("threw: 77")));
  EXPECT_EQ(Index(a(3)), 3);
}

TEST(Calls, ShareTheirIterationsViewAndWrites) {
  const auto a = counting("a");
  const auto b = fresh<Index>("b", a.domain());
  forall(a.domain(), [=](Index i) {
    const Index far = (i + 333) % kSize;
    a(i) = -i;
    const Index inner = on(a(far), [=] {
      b(i) = a(i) + a(far);
      a(i) += 1;
      return on(a(kSize - 1 - far), [=] {
        b(i) += 10;
        return a(i);
      });
    });
    b(i) = b(i) + inner + a(i);
  });
  expect_elements(a, [](Index i) { return 1 - i; });
  expect_elements(b, [](Index i) { return (i + 333) % kSize - i + 10 + 2 * (1 - i); });
}

// Fetching takes boxes of blocks at first, and then copies, which one loop leaves to the next.
TEST(Calls, ReadAroundTheirElementsAsTheStepHasLeftThem) {
  constexpr Index kSide = 500;
  const auto a = fresh<std::int32_t>(
      "a", Domain{Index{3}, kSide, kSide}.distributed(Distribution::block, {3, 96, 112}));
  const auto value = [](Index round, Index level, Index y, Index x) {
    return static_cast<std::int32_t>(mix(round * 3 + level, y * kSide + x));
  };
  const auto misread = [=](Index round, Index calls) {
    return reduce(spread(calls), sum, [=](Index k) {
      const Index y = static_cast<Index>(mix(k, 1) % kSide);
      const Index x = static_cast<Index>(mix(k, 2) % kSide);
      return on(a(k % 3, y, x), [=] {
        Index wrong = 0;
        for (Index step = 0; step < k % 20; ++step) {
          const Point<3> at{step % 3, (y + step / 4) % kSide, std::max<Index>(x - step, 0)};
          wrong += Index{std::int32_t{a[at]} != value(round, at[0], at[1], at[2])};
        }
        return wrong;
      });
    });
  };
  step([&] {
    for (Index round = 0; round < 3; ++round) {
      forall(a.domain(),
             [=](Index level, Index y, Index x) { a(level, y, x) = value(round, level, y, x); });
      for (const Index calls : {300, 30'000, 300}) EXPECT_EQ(misread(round, calls), 0);
    }
  });
}

// Under the adaptive policy the others finish first, and borrow from the node with the slow part.
TEST(Calls, AndIterationsCountOnceInAnUnevenLoop) {
  constexpr Index kIterations = 40'000;
  const auto a = fresh<Index>("a", Domain{kIterations});
  const auto total = fresh<Index>("total", Domain{Index{1}});
  forall(a.domain(), [=](Index i) {
    if (i < kIterations / 10) std::this_thread::sleep_for(std::chrono::microseconds(100));
    a(i) = i;
    on(total(0), [=] { total(0) += 1; });
  });
  EXPECT_EQ(Index(total(0)), kIterations);
  EXPECT_EQ(reduce(a.domain(), sum, [=](Index i) { return Index{Index(a(i)) == i}; }), kIterations);
}

TEST(Calls, AssignInTheirIterationsTurn) {
  const auto a = counting("a");
  forall(a.domain(), [=](Index i) { on(a(kSize - 1 - i), [=] { a(i % 2) = i; }); });
  EXPECT_THAT(a.get({{0}, {2}}), ElementsAre(kSize - 2, kSize - 1));
}

TEST(Calls, GetCopiesOfTheirArguments) {
  const auto a = counting("a");
  const Index wrong = reduce(a.domain(), sum, [=](Index i) {
    const std::vector<Index> mine(i % 7, i);
    const auto longer = [](std::vector<Index> copy) {
      copy.push_back(1);
      return copy;
    };
    return Index{on(a(kSize - 1 - i), longer, mine).size() != mine.size() + 1};
  });
  EXPECT_EQ(wrong, 0);
}

TEST(Calls, FailTheLoopWithAnExceptionEvenIfTheBodyCatchesIt) {
  const auto a = counting("a");
  const std::string error = error_from([&] {
    forall(a.domain(), [=](Index i) {
      try {
        on(a(kSize - 1 - i), [=] {
          if (i >= 123) throw std::runtime_error("far away");
        });
      } catch (...) {
        a(i) = -1;
      }
    });
  });
  EXPECT_THAT(error, HasSubstr("at index (123), the body threw: far away"));
  expect_elements(a, [](Index i) { return i; });
}

Index hop(const Array<Index, 1>& a, Index from, Index left) {
  return left == 0 ? from : on(a(from), [=] { return hop(a, (a(from) + 17) % kSize, left - 1); });
}

TEST(Calls, MayNestDeeply) {
  const auto a = counting("a");
  EXPECT_EQ(hop(a, 1, 100), (1 + 1700) % kSize);
}

}  // namespace
}  // namespace tarn::scenario
