// Small loops, boxes and lists, whose cost should follow the elements that they touch.
#include <atomic>
#include <numeric>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

using Line = Array<Index, 1>;

// Each loop reads what the one before wrote, in blocks that earlier steps may still be saving.
TEST(SmallOperations, SparseEditsSeeEachOtherAndEachStepIsSavedAsItWas) {
  constexpr Index kSize = 200'000;
  constexpr Index kEdits = 40;
  const Line a = fresh<Index>("a", spread(kSize, 8192));
  forall(a.domain(), [=](Index i) { a(i) = i; });
  std::vector<Index> wanted = a.get();
  // The places repeat, so that reads find earlier edits.
  const auto place = [](Index round, Index k) { return Index(mix(round, k) % 500) * 397; };
  const auto edit = [&](Index round) {
    forall(Domain{kEdits}, [=](Index k) { a(place(round, k)) += a(place(round, ~k)) % 11; });
    const std::vector<Index> before = wanted;
    for (Index k = 0; k < kEdits; ++k) wanted[place(round, k)] += before[place(round, ~k)] % 11;
  };
  Saving last;
  for (Index round = 0; round < 120; round += 10) {
    last = step_async([&] {
      for (Index k = 0; k < 10; ++k) edit(round + k);
      if (round % 30 == 0) forall(a.domain(), [=](Index i) { a(i) = a(i); });
    });
  }
  last.wait();
  const std::vector<Index> saved = wanted;
  const auto dropped = [&] {
    for (Index round = 0; round < 5; ++round) edit(round);
    EXPECT_EQ(a.get(), wanted);
    throw std::logic_error("changed my mind");
  };
  EXPECT_THROW(step(dropped), std::logic_error);
  EXPECT_EQ(a.get(), saved);
}

// What a loop read of other nodes is fetched ahead when it next runs. The values must be that
// run's, whether it reads the same places, more, fewer, others, or another array.
TEST(SmallOperations, ARepeatedLoopReadsFreshValuesWhereverItReads) {
  constexpr Index kSize = 24'000;
  const Domain line = spread(kSize, 2'000);
  std::array arrays{fresh<Index>("a", line), fresh<Index>("b", line)};
  std::vector<Index> wanted(kSize);
  const auto next = [](const auto& read, Index i, Index reach, Index round) {
    const Index far = read((i + reach) % kSize) + read((i + kSize - reach / 2) % kSize);
    return Index(mix(far + read(i), round + i) % 1'000'003);
  };
  Index round = 0;
  const auto run = [&](std::initializer_list<Index> reaches, bool swaps) {
    for (const Index reach : reaches) {
      forall(line, [=, from = arrays[0], to = arrays[swaps]](Index i) {
        to(i) = next([&](Index k) -> Index { return from(k); }, i, reach, round);
      });
      if (swaps) std::swap(arrays[0], arrays[1]);
      const std::vector<Index> before = wanted;
      for (Index i = 0; i < kSize; ++i)
        wanted[i] = next([&](Index k) { return before[k]; }, i, reach, round);
      ++round;
    }
  };
  step([&] { run({20, 20, 20, 30, 30, 24, 2, 2, 9'001, 20, 20, 20}, false); });
  run({20, 20, 20}, false);
  step([&] { run({20, 20, 20, 20, 40, 40}, true); });
  EXPECT_EQ(arrays[0].get(), wanted);
}

// Its increments leave the shared log when they are many or it waits, and it may look at any time.
TEST(SmallOperations, ALongIterationSeesAllItsIncrements) {
  constexpr Index kSize = 997;
  const Line counts = fresh<Index>("counts", spread(kSize));
  const Line hops = fresh<Index>("hops", counts.domain());
  const Line seen = fresh<Index>("seen", spread(12, 1));
  forall(hops.domain(), [=](Index i) { hops(i) = (i + 331) % kSize; });
  const auto laps = [](Index k) { return k * k / 12; };  // Each visits every element once.
  forall(seen.domain(), [=](Index k) {
    for (Index hop = 0, at = k; hop < laps(k) * kSize; ++hop, at = hops(at)) counts(at) += 1;
    seen(k) = k % 2 == 0 ? Index(counts(k)) : laps(k);
  });
  Index total = 0;
  for (Index k = 0; k < 12; total += laps(k++)) EXPECT_EQ(Index(seen(k)), laps(k));
  EXPECT_THAT(counts.get(), Each(total));
}

TEST(SmallOperations, BoxesFromManyThreadsAreEachOfOneInstant) {
  const Domain plane = Domain{40, 50}.distributed(Distribution::block_cyclic, {7, 9});
  const auto a = fresh<Index>("a", plane);
  const auto fill = [=](Index round) {
    forall(plane, [=](Index y, Index x) { a(y, x) = round * 10'000 + y * 50 + x; });
  };
  fill(0);
  std::atomic<Index> filled = 0;
  in_threads(12, [&](int thread) {
    for (Index k = 1; k <= 30; ++k) {
      if (thread == 0) {
        fill(k);
        filled = k;
        continue;
      }
      const auto y = Index(mix(thread, k) % 30);
      const auto x = Index(mix(k, thread) % 40);
      const Index least = filled;
      const std::vector<Index> box = a.get({{y, x}, {10, 2}});
      const Index round = box[0] / 10'000;
      ASSERT_GE(round, least);
      for (Index j = 0; j < 20; ++j)
        ASSERT_EQ(box[j], round * 10'000 + (y + j / 2) * 50 + x + j % 2);
    }
  });
}

TEST(SmallOperations, AStepReadsSingleElementsOfLargeBlocks) {
  const auto a = fresh<short>("a", Domain{300, 700}.distributed(Distribution::block, {200, 400}));
  step([&] {
    for (short round = 1; round <= 3; ++round) {
      forall(a.domain(), [=](Index y, Index x) { a(y, x) = short(round + 7 * y + x); });
      for (const auto& [y, x] : {std::pair(299, 699), {299, 699}, {250, 401}, {3, 5}, {299, 699}})
        EXPECT_EQ(short(a(y, x)), round + 7 * y + x);
    }
  });
}

// A loop's snapshot is guessed from its last run.
TEST(SmallOperations, ALoopMayTouchOtherGroupsThanItDidBefore) {
  constexpr Index kSize = 640;
  const Line a = fresh<Index>("a", spread(kSize));
  const Line b = fresh<Index>("b", spread(kSize));
  std::vector<Index> wanted(kSize);
  for (Index round = 0; round < 60; ++round) {
    const Index from = round / 10 * 17;
    const Index count = round % 7 == 6 ? kSize - from : round % 3;
    from_outside([&] { b(from) = round; });
    forall(a.domain(), [=](Index i) {
      if (i >= from && i < from + count) a(i) = a(i) + b(from);
    });
    for (Index i = from; i < from + count; ++i) wanted[i] += round;
    ASSERT_EQ(a.get(), wanted) << round;
  }
}

TEST(SmallOperations, CollectGivesValuesInTheOrderOfTheirIterations) {
  const Domain box = Domain{20, 30, 40}.distributed(Distribution::block_cyclic, {3, 7, 16});
  const auto a = fresh<int>("a", box);
  forall(box, [=](Index z, Index y, Index x) { a(z, y, x) = int((z * 30 + y) * 40 + x); });
  EXPECT_EQ(collect(box, [=](Index z, Index y, Index x) { return a(z, y, x); }), a.get());

  struct Hit {
    Index x;
    float value;
  };
  const std::vector<Hit> hits = collect(box, [=](Index z, Index y, Index x) {
    return a(z, y, x) % 7 == 0 ? std::optional(Hit{x, float(a(z, y, x))}) : std::nullopt;
  });
  ASSERT_EQ(std::ssize(hits), (box.size() + 6) / 7);
  for (Index k = 0; k < std::ssize(hits); ++k)
    ASSERT_TRUE(hits[k].x == 7 * k % 40 && hits[k].value == float(7 * k)) << k;

  EXPECT_THAT(collect(Domain{0}, [](Index i) { return i; }), ElementsAre());
  EXPECT_THAT(collect(spread(99), [](Index) { return std::optional<int>(); }), ElementsAre());
}

TEST(SmallOperations, CollectKeepsTheOrderOfIterationsThatGoToTheirData) {
  constexpr Index kSize = 1'000'000;
  const Line a = fresh<Index>("a", spread(kSize, 4096));
  forall(a.domain(), [=](Index i) { a(i) = 3 * i; });
  std::vector<Index> wanted(kSize / 2);
  for (Index k = 0; k < kSize / 2; ++k) wanted[k] = 3 * Index(mix(k, 1) % kSize);
  EXPECT_EQ(collect(Domain{kSize / 2}, [=](Index k) { return a(Index(mix(k, 1) % kSize)); }),
            wanted);
}

TEST(SmallOperations, CollectAdvancesAFrontWithOneLoopForEachWave) {
  constexpr Index kNodes = 1000;
  const Line depth = fresh<Index>("a", spread(kNodes));
  std::vector<Index> seen;
  step([&] {
    std::vector<Index> front{0};
    for (Index wave = 1; !front.empty(); ++wave) {
      seen.insert(seen.end(), front.begin(), front.end());
      const auto visit = [=](Index k, const std::vector<Index>& nodes) {
        depth(nodes[k]) = wave;
        std::array<std::optional<Index>, 2> children;
        for (const Index side : {0, 1})
          if (const Index child = 2 * nodes[k] + 1 + side; child < kNodes) children[side] = child;
        return children;
      };
      front = collect(Domain{std::ssize(front)}, visit, front);
    }
  });
  std::vector<Index> in_turn(kNodes);
  std::iota(in_turn.begin(), in_turn.end(), 0);
  EXPECT_EQ(seen, in_turn);
  const std::vector<Index> depths = depth.get();
  for (Index node = 0; node < kNodes; ++node)
    ASSERT_EQ(depths[node], Index(std::bit_width(std::uint64_t(node + 1))));
}

}  // namespace
}  // namespace tarn::scenario
