// Reductions along axes on random layouts, against the same operators on one line at a time.
#include <cmath>

#include "../serial.hpp"

namespace tarn::scenario {
namespace {

double sample(Index t, Index y, Index x) {
  const std::uint64_t bits = mix(t * 1000 + y, x);
  return bits % 5 == 0 || y == 1 ? NAN : static_cast<double>(bits % 4001) / 8 - 250;
}

// Neither associative nor commutative, so it shows the order.
constexpr auto kBlend = [](Index a, Index b) { return static_cast<Index>(mix(a, b) % 100'003); };

Index blend_in_chunks(const std::vector<Index>& values) {
  Index total = 0;
  for (std::size_t first = 0; first < values.size(); first += 32) {
    Index chunk = values[first];
    for (std::size_t k = first + 1; k < std::min(first + 32, values.size()); ++k)
      chunk = kBlend(chunk, values[k]);
    total = first == 0 ? chunk : kBlend(total, chunk);
  }
  return total;
}

template <int... kAxes>
void expect_right_along(const Array<double, 3>& a) {
  constexpr int kKept = 3 - sizeof...(kAxes);
  const Domain<3> cube = a.domain();
  Point<kKept> extents{};
  for (int axis = 0, k = 0; axis < 3; ++axis)
    if (((axis != kAxes) && ...)) extents[k++] = cube.extent(axis);
  const auto sums = fresh<double>("sums", Domain<kKept>(extents));
  const auto blends = fresh<Index>("blends", Domain<kKept>(extents));
  reduce(cube, along(sums, kAxes...), nansum,
         [=](Index t, Index y, Index x) { return a(t, y, x); });
  reduce(cube, along(blends, kAxes...), kBlend,
         [](Index t, Index y, Index x) { return t * 1'000'000 + y * 1000 + x; });

  std::vector<double> expected_sums(sums.domain().size());
  std::vector<std::vector<Index>> lines(expected_sums.size());
  const detail::Lattice all{.count = cube.erased().extents};
  for (Index position = 0; position < all.size(); ++position) {
    const auto index = detail::narrow<3>(all.at(position));
    Index result = 0;
    for (int axis = 0; axis < 3; ++axis)
      if (((axis != kAxes) && ...)) result = result * cube.extent(axis) + index[axis];
    const auto [t, y, x] = index;
    if (!std::isnan(sample(t, y, x))) expected_sums[result] += sample(t, y, x);
    lines[result].push_back(t * 1'000'000 + y * 1000 + x);
  }
  std::vector<Index> expected_blends(lines.size());
  std::ranges::transform(lines, expected_blends.begin(), blend_in_chunks);
  EXPECT_TRUE(same_bits(sums.get(), expected_sums));
  EXPECT_TRUE(same_bits(blends.get(), expected_blends));
}

TEST(Axes, GiveTheSameBitsOnEveryLayout) {
  const std::vector<Point<3>> shapes{
      {1, 1, 1}, {5, 3, 70}, {901, 4, 37}, {3, 7, 4200}, {33, 47, 101}};
  for (std::uint64_t seed = 0; seed < 3 * shapes.size(); ++seed) {
    SCOPED_TRACE(seed);
    const Point<3>& extents = shapes[seed % shapes.size()];
    Point<3> block{};
    for (int axis = 0; axis < 3; ++axis)
      block[axis] = 1 + extents[axis] / 9 + static_cast<Index>(mix(seed, axis) % extents[axis]) / 2;
    const auto a = fresh<double>(
        "a", Domain<3>(extents).distributed(static_cast<Distribution>(seed % 3), block));
    forall(a.domain(), [=](Index t, Index y, Index x) { a(t, y, x) = sample(t, y, x); });
    expect_right_along<0>(a);
    expect_right_along<1>(a);
    expect_right_along<2>(a);
    expect_right_along<0, 1>(a);
    expect_right_along<1, 2>(a);
    expect_right_along<0, 2>(a);
  }
}

// Few results, under blocks large enough for their partial results to be merged.
TEST(Axes, MergeFewResults) {
  for (const Point<3>& block : {Point<3>{35, 40, 50}, Point<3>{16, 67, 33}}) {
    const auto a = fresh<double>("a", Domain{70, 67, 101}.distributed(Distribution::block, block));
    forall(a.domain(), [=](Index t, Index y, Index x) { a(t, y, x) = sample(t, y, x); });
    expect_right_along<0, 1>(a);
    expect_right_along<1, 2>(a);
    expect_right_along<0, 2>(a);
  }
}

TEST(Axes, KeepOneIterationsWritesFromAnother) {
  const auto seen = fresh<Index>("seen", Domain{1});
  const auto lasts = fresh<Index>("lasts", Domain{100});
  const auto count = [=](Index, Index) -> Index { return seen(0) += 1, seen(0); };
  step([&] { reduce(Domain{7, 100}, along(lasts, 0), max, count); });
  EXPECT_THAT(lasts.get(), Each(1));
  EXPECT_EQ(+seen(0), 700);
}

TEST(Axes, MayChangeInPlaceWhatTheyReduce) {
  for (const Distribution distribution : {Distribution::block, Distribution::cyclic}) {
    const auto rain = fresh<Index>("rain", Domain{10, 100}.distributed(distribution));
    const auto totals = fresh<Index>("totals", Domain{100});
    forall(rain.domain(), [=](Index t, Index x) { rain(t, x) = t * t; });
    reduce(rain.domain(), along(totals, 0), sum, [=](Index t, Index x) {
      const Index fell = t > 0 ? rain(t, x) - rain(t - 1, x) : 0;
      rain(t, x) = fell;
      return fell;
    });
    EXPECT_THAT(totals.get(), Each(81));
    EXPECT_EQ(+rain(9, 50), 17);
  }
}

TEST(Axes, LetTheLaterIndexWinAnAssignment) {
  const auto winner = fresh<Index>("winner", Domain{1});
  const auto totals = fresh<Index>("totals", Domain{100});
  reduce(Domain{7, 100}, along(totals, 0), sum, [=](Index y, Index x) {
    if (y + x == 50) winner(0) = y;
    return y;
  });
  EXPECT_EQ(+winner(0), 6);
}

TEST(Axes, GiveTheSameBitsWhetherOrNotTheBodyWrites) {
  const auto calls = fresh<Index>("calls", Domain{1});
  const auto totals = fresh<float>("totals", Domain{2, 9});
  const auto totals_if = [&](bool writes) {
    reduce(
        Domain{2, 11, 9, 13}, along(totals, 1, 3), [](float a, float b) { return a + b; },
        [=](Index i, Index j, Index k, Index l) {
          if (writes) calls(0) += 1;
          return 1.0F / static_cast<float>(1 + i + 3 * j + 5 * k + 7 * l);
        });
    return totals.get();
  };
  const std::vector<float> parallel = totals_if(false);
  EXPECT_EQ(totals_if(true), parallel);
  EXPECT_EQ(+calls(0), 2 * 11 * 9 * 13);
}

TEST(Axes, ReadTheOldResults) {
  const auto totals = fresh<Index>("totals", Domain{100});
  const auto body = [=](Index, Index x) { return totals((x + 99) % 100) + 1; };
  for (int turn = 0; turn < 2; ++turn) reduce(Domain{7, 100}, along(totals, 0), sum, body);
  EXPECT_THAT(totals.get(), Each(56));
}

TEST(Axes, MergeWithinAStepFromTheOldResults) {
  const auto totals = fresh<Index>("totals", Domain{3});
  const auto body = [=](Index y, Index) { return totals((y + 1) % 3) + 1; };
  step([&] {
    for (int turn = 0; turn < 2; ++turn) reduce(Domain{3, 100'000}, along(totals, 1), sum, body);
  });
  EXPECT_THAT(totals.get(), Each(Index{100'001} * 100'000));
}

TEST(Axes, NameTheLowestIndexThatFailed) {
  const auto totals = fresh<Index>("totals", Domain{100});
  const auto body = [](Index y, Index x) { return x + y > 82 ? throw std::range_error("far") : x; };
  EXPECT_THAT(error_from([&] {
                reduce(Domain{7, 100}, along(totals, 0), sum, body);
              }),
              AllOf(HasSubstr("at index (0, 83)"), HasSubstr("far")));
  EXPECT_THAT(totals.get(), Each(0));
}

}  // namespace
}  // namespace tarn::scenario
