// Small bodies that the compiler inlines, on a table too large to copy. Their reads take the
// runtime's quickest paths, which the scripted bodies of random.cpp never reach.
#include <unistd.h>

#include <numeric>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

constexpr Index kTable = Index{1} << 23;
constexpr Index kIterations = 30'011;
using Line = Array<std::int32_t, 1>;

[[gnu::always_inline]] inline std::int32_t entry(Index i) {
  return static_cast<std::int32_t>((i * 2'654'435'761 + 12'345) >> 7 & (kTable - 1));
}

// Follows from none to five links, and some iterations read one element twice.
template <class Table>
[[gnu::always_inline]] inline std::int32_t chase(const Table& table, Index k) {
  std::int32_t at = entry(k);
  for (Index hop = 0; hop < k % 6; ++hop) at = table(at);
  return k % 7 == 0 ? at + table(entry(k)) : at;
}

class Scattered : public ::testing::Test {
 protected:
  static void SetUpTestSuite() {
    const Line table = fresh<std::int32_t>("table", Domain{kTable});
    forall(table.domain(), [=](Index i) { table(i) = entry(i); });
  }

  static std::vector<std::int32_t> chased() {
    std::vector<std::int32_t> values(kIterations);
    for (Index k = 0; k < kIterations; ++k) values[k] = chase(entry, k);
    return values;
  }

  const Line table_ = open<std::int32_t, 1>("table");
  const Line out_ = fresh<std::int32_t>("out", Domain{kIterations});
};

TEST_F(Scattered, ReadsFeedAssignments) {
  forall(out_.domain(), [table = table_, out = out_](Index k) { out(k) = chase(table, k); });
  EXPECT_EQ(out_.get(), chased());
}

TEST_F(Scattered, WritesBetweenReadsAreMadeOnce) {
  forall(out_.domain(), [table = table_, out = out_](Index k) {
    const std::int32_t first = table(entry(k));
    out(kIterations - 1 - k) += 1;
    out(k) += chase(table, k) + first - entry(entry(k)) - 1;
  });
  EXPECT_EQ(out_.get(), chased());
}

TEST_F(Scattered, ValuesReachAReductionInOrder) {
  const auto grid = Domain{kIterations / 50, 50}.distributed(Distribution::cyclic);
  const auto body = [table = table_](Index y, Index x) { return chase(table, 50 * y + x); };
  const auto computed = [](Index y, Index x) { return chase(entry, 50 * y + x); };
  const auto stir = [](std::int32_t a, std::int32_t b) {
    return static_cast<std::int32_t>(mix(a, b));
  };
  EXPECT_EQ(reduce(grid, stir, body), reduce(grid, stir, computed));
  EXPECT_EQ(reduce(grid, maxloc, body).index, reduce(grid, maxloc, computed).index);
}

TEST_F(Scattered, TheLowestFailureIsTheOneReported) {
  const auto body = [table = table_, out = out_](Index k) {
    out(k) = table(chase(table, k) % 4099 == 0 ? -1 : 0);
  };
  const std::vector<std::int32_t> values = chased();
  const auto first = std::ranges::find(values, 0, [](std::int32_t value) { return value % 4099; });
  EXPECT_THAT(error_from([&] { forall(out_.domain(), body); }),
              HasSubstr("at index (" + std::to_string(first - values.begin()) + "), index (-1)"));
}

TEST_F(Scattered, ReadsConflictLikeAnyOthers) {
  const auto closure = [&] {
    forall(Domain{40},
           [table = table_, out = out_](Index k) { out(k) = table(k * (kTable / 40)); });
    from_outside([&] { table_(20 * (kTable / 40)) += 0; });
  };
  EXPECT_THROW(step(closure), Conflict);
}

// One node has all the slow iterations, so under the adaptive policy others take some of them.
TEST_F(Scattered, UnevenWorkGivesTheSameAnswers) {
  const auto slowly = [table = table_, out = out_](Index k) {
    if (k < 8192 && k % 16 == 0) usleep(2000);
    out(k) = 1;
    out(k) += chase(table, k) - 1;
    return Index{out(k)};
  };
  const std::vector<std::int32_t> values = chased();
  step([&] {
    EXPECT_EQ(reduce(out_.domain(), sum, slowly),
              std::accumulate(values.begin(), values.end(), Index{0}));
    EXPECT_EQ(out_.get(), values);
  });
  EXPECT_EQ(out_.get(), values);
}

}  // namespace
}  // namespace tarn::scenario
