// With TARN_SERIAL or TARN_DEBUG set. A counter outside the arrays shows how often, and when, each
// body ran.
#include <numeric>
#include <stdexcept>
#include <tarn/lanes.hpp>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

// Counts the calls since the one for the first iteration.
Index turn(bool is_first) {
  thread_local Index calls = 0;
  if (is_first) calls = 0;
  return calls++;
}

std::vector<Index> counting(Index size) {
  std::vector<Index> numbers(size);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

TEST(Serial, IterationsRunOnceEachInRowMajorOrderUnderAnyLayout) {
  constexpr Index kRows = 70;
  constexpr Index kColumns = 300;
  const Domain whole{kRows, kColumns};
  for (const Domain<2>& domain : {whole, whole.distributed(Distribution::cyclic),
                                  whole.distributed(Distribution::block_cyclic, {8, 32})}) {
    const auto order = fresh<Index>("order", domain);
    const auto far = fresh<Index>("far", spread(5000));
    forall(domain, [=](Index y, Index x) {
      const Index now = turn(y + x == 0);
      const auto at = static_cast<Index>(mix(y, x) % 5000);
      const auto twice = static_cast<Index>(
          lanes([](auto value) { return value + value; }, static_cast<double>(now)));
      order(y, x) = twice - now + far(at) + on(far(4999 - at), [=] { return far(4999 - at); });
    });
    EXPECT_EQ(order.get(), counting(kRows * kColumns));
  }
}

TEST(Serial, ReadsStillSeeTheSnapshotOfMoreThanFitsInMemory) {
  constexpr Index kSize = 3'000'000;
  const auto line = fresh<Index>("line", Domain{kSize});
  forall(line.domain(), [=](Index i) { line(i) = turn(i == 0); });
  forall(line.domain(), [=](Index i) { line(i) = line(kSize - 1 - i) + i; });
  EXPECT_EQ(reduce(line.domain(), sum, [=](Index i) { return Index{line(i) != kSize - 1}; }), 0);
}

TEST(Serial, ScatteredReadsOfMoreThanFitsInMemoryGiveTheirElements) {
  constexpr Index kSize = 2'000'000;
  const auto line = fresh<Index>("line", Domain{kSize});
  forall(line.domain(), [=](Index i) { line(i) = 3 * i; });
  EXPECT_EQ(reduce(Domain{3000}, sum,
                   [=](Index i) {
                     const auto at = static_cast<Index>(mix(i, 1) % kSize);
                     return Index{line(at) != 3 * at};
                   }),
            0);
}

TEST(Serial, AReductionAlongAxesKeepsTheOrderOfItsDomain) {
  const Domain domain = Domain{3, 70, 5}.distributed(Distribution::block_cyclic, {2, 16, 2});
  const auto totals = fresh<Index>("totals", Domain{3, 5});
  reduce(domain, along(totals, 1), sum, [](Index i, Index j, Index k) {
    return turn(i + j + k == 0) == (i * 70 + j) * 5 + k ? i * 5 + k : -1;
  });
  std::vector<Index> expected = counting(15);
  for (Index& total : expected) total *= 70;
  EXPECT_EQ(totals.get(), expected);
}

TEST(Serial, AStepIsReplayedInTheSameOrder) {
  const auto order = fresh<Index>("order", spread(9000));
  step([&] {
    forall(order.domain(), [=](Index i) { order(i) = turn(i == 0); });
    EXPECT_THAT(error_from([&] {
                  forall(order.domain(), [=](Index i) {
                    order(i) = -1;
                    if (i >= 4321) throw std::runtime_error("no");
                  });
                }),
                HasSubstr("at index (4321)"));
  });
  EXPECT_EQ(order.get(), counting(9000));
}

}  // namespace
}  // namespace tarn::scenario
