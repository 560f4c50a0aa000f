// Arrays that are several times larger than what the nodes have for blocks, which is 2 MiB each.
#include "scenario.hpp"

namespace tarn::scenario {
namespace {

constexpr Index kSide = 1536;  // 18 MiB.
using Square = Array<std::uint64_t, 2>;

const Domain<2> kSquare = Domain{kSide, kSide}.distributed(Distribution::block, {64, 64});

std::uint64_t value_at(Index i, Index j) { return mix(i, j); }

Square filled(const std::string& name) {
  const Square a = fresh<std::uint64_t>(name, kSquare);
  forall(kSquare, [=](Index i, Index j) { a(i, j) = value_at(i, j); });
  return a;
}

template <class Expected>
Index count_wrong(const Square& a, Expected expected) {
  return reduce(kSquare, sum, [=](Index i, Index j) { return Index{a(i, j) != expected(i, j)}; });
}

TEST(BeyondMemory, KeepsAStepsWritesFromLoopToLoop) {
  const Square a = filled("a");
  const auto expected = [](Index i, Index j) {
    return (j % 3 == 0 ? 7 : 2 * value_at(i, j)) + Index{i == j};
  };
  step([&] {
    forall(kSquare, [=](Index i, Index j) { a(i, j) = 2 * a(i, j); });
    forall(kSquare, [=](Index i, Index j) {
      if (j % 3 == 0) a(i, j) = 7;
    });
    forall(Domain{kSide}, [=](Index i) { a(i, i) += 1; });
    EXPECT_EQ(count_wrong(a, expected), 0);
  });
  EXPECT_EQ(count_wrong(a, expected), 0);
}

TEST(BeyondMemory, TransposesByReadingAndByWriting) {
  const Square a = filled("a");
  const Square b = fresh<std::uint64_t>("b", kSquare);
  step([&] {
    forall(kSquare, [=](Index i, Index j) { b(i, j) = a(j, i); });
    forall(kSquare, [=](Index i, Index j) { a(j, i) = b(i, j) + 1; });
  });
  EXPECT_EQ(count_wrong(b, [](Index i, Index j) { return value_at(j, i); }), 0);
  EXPECT_EQ(count_wrong(a, [](Index i, Index j) { return value_at(i, j) + 1; }), 0);
}

TEST(BeyondMemory, CountsEveryScatteredIncrementAndTheLastAssignment) {
  constexpr Index kWrites = 1'500'000;
  const Square a = fresh<std::uint64_t>("a", kSquare);
  const auto row = [](Index k) { return static_cast<Index>(mix(k, 1) % kSide); };
  const auto column = [](Index k) { return static_cast<Index>(mix(k, 2) % kSide); };
  forall(Domain{kWrites}, [=](Index k) {
    if (k % 2 == 0) a(row(k), column(k)) = k;
    if (k % 2 == 1) a(row(k), column(k)) += k;
  });
  std::vector<std::uint64_t> expected(kSide * kSide);
  for (Index k = 0; k < kWrites; k += 2) expected[row(k) * kSide + column(k)] = k;
  for (Index k = 1; k < kWrites; k += 2) expected[row(k) * kSide + column(k)] += k;
  EXPECT_TRUE(a.get() == expected);
}

TEST(BeyondMemory, LooksUpScatteredElementsAndCallsOnThem) {
  constexpr Index kLookups = 20'000;
  const Square a = fresh<std::uint64_t>("a", kSquare);
  const auto chase = [](std::uint64_t seed, auto read) {
    const std::uint64_t first = read(seed % kSide, seed / kSide % kSide);
    return read(first % kSide, first / kSide % kSide);
  };
  std::uint64_t expected = 0;
  for (Index k = 0; k < kLookups; ++k) expected += chase(mix(k, 0), value_at);
  const auto look_up = [=](Index k) {
    return chase(mix(k, 0), [=](Index i, Index j) -> std::uint64_t { return a(i, j); });
  };
  const auto check = [&] {
    EXPECT_EQ(reduce(Domain{kLookups}, sum, look_up), expected);
    EXPECT_EQ(reduce(Domain{kLookups}, sum,
                     [=](Index k) {
                       return on(a(mix(k, 0) % kSide, mix(k, 0) / kSide % kSide),
                                 [=] { return look_up(k); });
                     }),
              expected);
  };
  step([&] {
    forall(kSquare, [=](Index i, Index j) { a(i, j) = value_at(i, j); });
    check();
  });
  check();
}

TEST(BeyondMemory, SumsAlongTheSlowestAxis) {
  const Square a = filled("a");
  const auto sums = fresh<std::uint64_t>("sums", Domain{kSide});
  forall(sums.domain(), [=](Index j) {
    std::uint64_t total = 0;
    for (Index i = 0; i < kSide; ++i) total += a(i, j);
    sums(j) = total;
  });
  std::vector<std::uint64_t> expected(kSide);
  for (Index i = 0; i < kSide; ++i)
    for (Index j = 0; j < kSide; ++j) expected[j] += value_at(i, j);
  EXPECT_EQ(sums.get(), expected);
}

TEST(BeyondMemory, SweepsAStencil) {
  constexpr Index kSweeps = 20;
  const Square a = filled("a");
  stencil(a, Stencil<2>(1, {Edge::wrap, Edge::wrap}, kSweeps), [](auto u) { return u(1, -1) + 1; });
  EXPECT_EQ(count_wrong(a,
                        [](Index i, Index j) {
                          return value_at((i + kSweeps) % kSide, (j + kSide - kSweeps) % kSide) +
                                 kSweeps;
                        }),
            0);
}

}  // namespace
}  // namespace tarn::scenario
