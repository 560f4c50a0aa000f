// Loops whose iterations are sent to their data: long, inlined, and scattered from the first read.
#include <cstdlib>
#include <numeric>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

constexpr Index kRows = 2048;
constexpr Index kColumns = 1024;
constexpr Index kIterations = 70'001;
using Table = Array<double, 2>;

struct Spot {
  Index y, x;
};

double entry(Index y, Index x) { return static_cast<double>((y * 31 + x * 17) % 1001); }

// Half of all spots lie in one corner, so that its blocks are spread.
[[gnu::always_inline]] inline Spot spot(Index k) {
  const std::uint64_t bits = mix(k, 7);
  const Index y = static_cast<Index>(bits >> 8) % ((bits & 1) != 0 ? kRows / 16 : kRows);
  return {y, static_cast<Index>(bits >> 40) % kColumns};
}

// The second read depends on the first, and is sometimes in another block.
template <class Read>
[[gnu::always_inline]] inline double look_up(const Read& read, Index k) {
  const Spot first = spot(k);
  const double value = read(first.y, first.x);
  return value + read((first.y + static_cast<Index>(value) % 40) % kRows, first.x);
}

template <class T, class Function>
std::vector<T> tabulated(Index count, Function function) {
  std::vector<T> values(count);
  for (Index k = 0; k < count; ++k) values[k] = static_cast<T>(function(k));
  return values;
}

double looked_up(Index k) { return look_up(entry, k); }

class ShippedIterations : public ::testing::Test {
 protected:
  static void SetUpTestSuite() {
    const Table table =
        fresh<double>("table", Domain{kRows, kColumns}.distributed(Distribution::block, {64, 64}));
    forall(table.domain(), [=](Index y, Index x) { table(y, x) = entry(y, x); });
  }

  const Table table_ = open<double, 2>("table");
  const Array<double, 1> out_ = fresh<double>("out", Domain{kIterations});
};

TEST_F(ShippedIterations, OwnElementsAndIncrementsArrive) {
  const auto hits = fresh<std::int16_t>("hits", Domain{kRows});
  const auto some = fresh<std::int8_t>("some", out_.domain());
  forall(out_.domain(), [=, table = table_, out = out_](Index k) {
    out(k) = look_up(table, k);
    hits(spot(k).y) += 1;
    if (k % 3 == 0 && k < 5000) some(k) = 9;
  });
  std::vector<std::int16_t> counts(kRows);
  for (Index k = 0; k < kIterations; ++k) ++counts[spot(k).y];
  EXPECT_EQ(out_.get(), tabulated<double>(kIterations, looked_up));
  EXPECT_EQ(hits.get(), counts);
  EXPECT_EQ(some.get(), tabulated<std::int8_t>(
                            kIterations, [](Index k) { return k % 3 == 0 && k < 5000 ? 9 : 0; }));
}

TEST_F(ShippedIterations, PositionsComeFromArraysBeforeAndValuesAfter) {
  const auto rows = fresh<std::int16_t>("rows", out_.domain());
  const auto columns = fresh<Index>("columns", Domain{kIterations + 3});
  forall(out_.domain(), [=](Index k) {
    rows(k) = static_cast<std::int16_t>(spot(k).y);
    columns(k + 3) = spot(k).x;
  });
  forall(out_.domain(), [=, table = table_, out = out_](Index k) {
    const Index y = rows(k);
    const double value = table(y, +columns(k + 3));
    out(k) = value - rows(k);
  });
  EXPECT_EQ(out_.get(), tabulated<double>(kIterations, [](Index k) {
              return entry(spot(k).y, spot(k).x) - static_cast<double>(spot(k).y);
            }));
}

// Some are longer than a record can carry, and each counts its links as it goes.
TEST_F(ShippedIterations, ChainsCountEachLinkOnce) {
  const auto links = fresh<Index>("links", Domain{1});
  const auto length = [](Index k) -> Index { return k % 50 == 0 ? 45 : k % 4; };
  const auto follow = [=](const auto& read, Index k, const auto& count) {
    Index at = k;
    for (Index link = 0; link < length(k); ++link) {
      count();
      at += static_cast<Index>(read(spot(at).y, spot(at).x)) + 1;
    }
    return at;
  };
  forall(out_.domain(), [=, table = table_, out = out_](Index k) {
    out(k) = static_cast<double>(follow(table, k, [=] { links(0) += 1; }));
  });
  Index counted = 0;
  EXPECT_EQ(out_.get(), tabulated<double>(kIterations, [&](Index k) {
              return follow(entry, k, [&] { ++counted; });
            }));
  EXPECT_EQ(+links(0), counted);
}

TEST_F(ShippedIterations, AnIterationSeesItsOwnWritesInOrder) {
  const auto last = fresh<Index>("last", Domain{10});
  forall(out_.domain(), [table = table_, out = out_](Index k) { out(k) = static_cast<double>(k); });
  forall(out_.domain(), [=, table = table_, out = out_](Index k) {
    const double value = look_up(table, k);
    const double old = out(k);
    out(k) = -1;
    out(k) += 3;
    if (k % 2 == 0) out(k) = out(k) * value + old;
    last(k % 10) = k;
  });
  EXPECT_EQ(out_.get(), tabulated<double>(kIterations, [](Index k) {
              return k % 2 == 0 ? 2 * looked_up(k) + static_cast<double>(k) : 2;
            }));
  EXPECT_EQ(last.get(), tabulated<Index>(10, [](Index k) { return k == 0 ? 70'000 : 69'990 + k; }));
}

TEST_F(ShippedIterations, EveryLayoutOfLoopGetsItsElementsBack) {
  for (const Distribution how :
       {Distribution::block, Distribution::block_cyclic, Distribution::cyclic}) {
    const auto cube = fresh<float>("cube", Domain{31, 45, 53}.distributed(how, {8, 16, 10}));
    forall(cube.domain(), [=, table = table_](Index i, Index j, Index k) {
      cube(i, j, k) = static_cast<float>(look_up(table, (i * 45 + j) * 53 + k));
    });
    EXPECT_EQ(cube.get(), tabulated<float>(cube.domain().size(), looked_up));
  }
}

TEST_F(ShippedIterations, ReductionsKeepTheirOrder) {
  const auto body = [table = table_](Index k) { return look_up(table, k); };
  const auto computed = [](Index k) { return look_up(entry, k); };
  const auto stir = [](double a, double b) { return a * 0.5 + b; };
  EXPECT_EQ(reduce(out_.domain(), stir, body), reduce(out_.domain(), stir, computed));
  EXPECT_EQ(reduce(out_.domain(), maxloc, body).index,
            reduce(out_.domain(), maxloc, computed).index);
  EXPECT_EQ(reduce(out_.domain(), sum, body), reduce(out_.domain(), sum, computed));
}

// Each of these shows any value that is lost, repeated or out of its place.
TEST_F(ShippedIterations, OrderedReductionsOfAnySizeOfValueAndAnyRankMatchASerialLoop) {
  // A polynomial hash, as its power and its sum.
  using Hash = std::array<std::uint32_t, 3>;
  const auto join = [](const Hash& a, const Hash& b) {
    return Hash{a[0] * b[0], a[1] * b[0] + b[1], a[2] + b[2]};
  };
  const auto hash_of = [](double value) { return Hash{31, static_cast<std::uint32_t>(value), 1}; };
  constexpr Index kWidth = 301;
  Hash expected{1, 0, 0};
  std::uint8_t parity = 0;
  for (Index k = 0; k < 233 * kWidth; ++k) {
    expected = join(expected, hash_of(looked_up(k)));
    parity ^= static_cast<std::uint8_t>(static_cast<Index>(looked_up(k)));
  }
  EXPECT_EQ(reduce(Domain{233, kWidth}, join,
                   [=, table = table_](Index y, Index x) {
                     return hash_of(look_up(table, y * kWidth + x));
                   }),
            expected);
  EXPECT_EQ(reduce(Domain{233 * kWidth}, std::bit_xor<std::uint8_t>(),
                   [table = table_](Index k) {
                     return static_cast<std::uint8_t>(static_cast<Index>(look_up(table, k)));
                   }),
            parity);
}

// The call writes its iteration's element, waits in a lane, and may then leave its block.
TEST_F(ShippedIterations, ACallThatStraysStartsAfresh) {
  const auto again = fresh<double>("again", out_.domain());
  for (int run = 0; run < 2; ++run) {
    forall(out_.domain(), [=, table = table_, out = out_](Index k) {
      const Spot at = spot(k);
      again(k) = on(table(at.y, at.x),
                    [=] {
                      const double twice =
                          lanes([](const auto& x) { return x + x; }, +table(at.y, at.x));
                      const double next = table(k % 64 == 0 ? (at.y + 64) % kRows : at.y, at.x);
                      out(k) = twice + next;
                      return twice;
                    }) +
                 out(k);
    });
    const auto written = [](Index k) {
      const Spot at = spot(k);
      return 2 * entry(at.y, at.x) + entry(k % 64 == 0 ? (at.y + 64) % kRows : at.y, at.x);
    };
    EXPECT_EQ(out_.get(), tabulated<double>(kIterations, written));
    EXPECT_EQ(again.get(), tabulated<double>(kIterations, [&](Index k) {
                return written(k) + 2 * entry(spot(k).y, spot(k).x);
              }));
  }
}

// Most of these squares lie in one block, and are then read without checks.
template <class Read>
[[gnu::always_inline]] inline double sum_of_square(const Read& read, Spot corner) {
  double total = 0;
  for (Index y = corner.y; y < corner.y + 3; ++y)
    for (Index x = corner.x; x < corner.x + 4; ++x) total += read(y, x);
  return total;
}

TEST_F(ShippedIterations, TracedCallsStillCheckTheirBlockArrayAndBounds) {
  const auto zeros = fresh<double>("zeros", table_.domain());
  const auto corner = [](Index k) {
    return Spot{spot(k).y % (kRows - 2), spot(k).x % (kColumns - 3)};
  };
  const auto sums = [&](const Table& summed, Index last_shift) {
    forall(out_.domain(), [=, table = table_, out = out_](Index k) {
      const Spot at = corner(k);
      const Index shift = k == kIterations - 1 ? last_shift : 0;
      out(k) = on(table(at.y, at.x), [=] { return sum_of_square(summed, {at.y, at.x + shift}); });
    });
    return out_.get();
  };
  for (int run = 0; run < 2; ++run)
    EXPECT_EQ(sums(table_, 0), tabulated<double>(kIterations, [&](Index k) {
                return sum_of_square(entry, corner(k));
              }));
  EXPECT_THAT(sums(zeros, 0), Each(0.0));
  EXPECT_THAT(error_from([&] { sums(table_, kColumns); }), HasSubstr("out of bounds"));
}

// Were it traced, it would be at one place then, and in another block when it ran.
TEST_F(ShippedIterations, ACallWithStateOfItsOwnIsNotTraced) {
  forall(out_.domain(), [table = table_, out = out_](Index k) {
    const Spot at = spot(k);
    out(k) = on(table(at.y, at.x), [=] {
      const int turn = unwatched() + 1;
      unwatched() = turn;
      const Index y = (at.y + (turn % 2 == 0 ? kRows / 2 : 0)) % kRows;
      return table(y, at.x) - entry(y, at.x) + 1;
    });
  });
  EXPECT_THAT(out_.get(), Each(1.0));
}

TEST_F(ShippedIterations, IterationsThatCannotBeSentRunWhereTheyAre) {
  const auto hits = fresh<Index>("hits", Domain{1});
  forall(out_.domain(), [=, table = table_, out = out_](Index k) {
    if (k % 3001 == 3000) hits(0) += 1;
    out(k) = k % 5 == 4 ? 1 : look_up(table, k);
  });
  EXPECT_EQ(out_.get(),
            tabulated<double>(kIterations, [](Index k) { return k % 5 == 4 ? 1 : looked_up(k); }));
  EXPECT_EQ(+hits(0), kIterations / 3001);
}

// The sample meets an iteration that reads another array first, which then runs to its end.
TEST_F(ShippedIterations, IterationsOfTheSampleAddNothing) {
  const auto other = fresh<double>("other", table_.domain());
  const auto hits = fresh<Index>("hits", Domain{1});
  constexpr Index kLoops = 8;
  for (Index loop = 0; loop < kLoops; ++loop) {
    forall(out_.domain(), [=, table = table_](Index k) {
      const Spot at = spot(k + loop);
      const double value = k % 2 == 0 ? +table(at.y, at.x) : +other(at.y, at.x);
      hits(0) += value >= 0 ? 1 : 0;
    });
  }
  EXPECT_EQ(+hits(0), kLoops * kIterations);
}

TEST_F(ShippedIterations, ACallThatFetchesSeesItsIterationsOwnElement) {
  const auto seen = fresh<double>("seen", out_.domain());
  forall(out_.domain(), [=, table = table_, out = out_](Index k) {
    out(k) = look_up(table, k);
    seen(k) = on(out(k), [=] { return +out(k); });
  });
  EXPECT_EQ(seen.get(), tabulated<double>(kIterations, looked_up));
}

TEST_F(ShippedIterations, TheLowestFailureIsReportedAndNothingIsWritten) {
  const auto body = [table = table_, out = out_](Index k) {
    const double value = look_up(table, k);
    out(k) = table(k > 20'000 && value > 1800 ? -1 : 0, 1);
  };
  Index first = 20'001;
  while (looked_up(first) <= 1800) ++first;
  EXPECT_THAT(error_from([&] { forall(out_.domain(), body); }),
              HasSubstr("at index (" + std::to_string(first) + "), index (-1, 1)"));
  EXPECT_THAT(out_.get(), Each(0.0));
}

TEST_F(ShippedIterations, TheirReadsConflict) {
  const Spot read = spot(kIterations - 1);
  const auto closure = [&] {
    forall(out_.domain(), [table = table_, out = out_](Index k) { out(k) = look_up(table, k); });
    from_outside([&] { table_(read.y, read.x) += 0; });
  };
  EXPECT_THROW(step(closure), Conflict);
}

}  // namespace
}  // namespace tarn::scenario
