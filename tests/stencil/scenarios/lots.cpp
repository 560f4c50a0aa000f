// Loops in lots. lots_test.cpp runs these with TARN_LOTS=always, and disturbs their workers.
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <random>
#include <thread>

#include "../serial.hpp"

namespace tarn::scenario {
namespace {

using namespace std::chrono_literals;
using Word = std::uint64_t;

constexpr Index kRows = 96;
constexpr Index kColumns = 128;
constexpr auto kCross = [](auto u) { return u(0, 0) + 2 * u(-1, 0) + 4 * u(0, 1) + 8 * u(1, -1); };

Domain<2> sheet() { return Domain{kRows, kColumns}.distributed(Distribution::block, {8, 8}); }
Word now_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

void say(const char* line) {
  std::puts(line);
  std::fflush(stdout);
}

void await_stop_file() {
  while (!std::filesystem::exists(std::getenv("STOP_FILE"))) std::this_thread::sleep_for(10ms);
}

template <class Round>
void until_stopped(Round round) {
  for (int left = 2; left > 0; left -= std::filesystem::exists(std::getenv("STOP_FILE"))) {
    say("round");
    round();
  }
}

// Each draws loops that read and write layers, blocks that only homes have, and mixtures of both.
TEST(DisturbedLots, MatchTheSerialModelInOverlappedSteps) {
  Twin<Word, 2> first("first", sheet(), 1);
  Twin<Word, 2> second("second", sheet(), 2);
  std::mt19937 random(1);
  const auto draw_loop = [&] {
    const bool swaps = random() % 2 == 0;
    auto& [to, values] = swaps ? second : first;
    const auto& [from, inputs] = swaps ? first : second;
    const Index k = random() % (kRows * kColumns);
    switch (random() % 6) {
      case 0:
        forall(sheet(), [to = to, from = from](Index y, Index x) {
          to(y, x) = 3 * to(y, x) + from((y + 1) % kRows, x);
        });
        for (Index n = 0; n < kRows * kColumns; ++n)
          values[n] = 3 * values[n] + inputs[(n + kColumns) % (kRows * kColumns)];
        return;
      case 1:
        to(k / kColumns, k % kColumns) = values[k] = k;
        return;
      case 2:
        EXPECT_EQ(
            reduce(sheet(), sum, [to = to](Index y, Index x) { return Word{to(y, x)} % 1024; }),
            std::transform_reduce(values.begin(), values.end(), Word{0}, std::plus(),
                                  [](Word value) { return value % 1024; }));
        return;
      case 3:
        (swaps ? second : first)
            .sweep(
                {1, {Edge::clamp, Edge::wrap}, 1 + k % 3},
                [](auto u, auto v) { return u(0, 1) + 2 * v(-1, -1) + u(1, 0); },
                swaps ? first : second);
        return;
      default:
        (swaps ? second : first).sweep({1, {Edge::wrap, Edge::reflect}, 1 + k % 70}, kCross);
    }
  };
  until_stopped([&] {
    for (int k = 0; k < 3; ++k) {
      step_async([&] {
        for (auto left = 1 + random() % 3; left > 0; --left) draw_loop();
      });
    }
    EXPECT_TRUE(first.agrees());
    EXPECT_TRUE(second.agrees());
  });
}

// No two tries write the same, so a loser's block, or a receipt that has outlived its input, shows.
TEST(DisturbedLots, ShowOneTryOfEachLotToAll) {
  const auto times = fresh<Word>("times", sheet());
  const auto copy = fresh<Word>("copy", sheet());
  until_stopped([&] {
    step([&] {
      forall(sheet(), [=](Index y, Index x) { times(y, x) = now_ns(); });
      if (now_ns() / 1024 % 2 == 0) times(0, 0) = 1;  // Then only homes have its next version.
      forall(sheet(), [=](Index y, Index x) {
        if (x % 8 == 0 && y % 8 == 0) std::this_thread::sleep_for(1ms);
        copy(y, x) = times(kRows - 1 - y, x);
      });
    });
    const std::vector<Word> written = times.get();
    const std::vector<Word> seen = copy.get();
    for (Index n = 0; n < kRows * kColumns; ++n)
      ASSERT_EQ(seen[n], written[(kRows - 1 - n / kColumns) * kColumns + n % kColumns]);
  });
}

// The stop file has the time at which every worker was killed.
TEST(KilledLots, AreNotRunAgainOnceAccepted) {
  const auto times = fresh<Word>("times", sheet());
  forall(sheet(), [times, until = now_ns() + 3'000'000'000](Index y, Index x) {
    times(y, x) = now_ns();
    while (y == kRows - 1 && x == kColumns - 1 && now_ns() < until)
      std::this_thread::sleep_for(10ms);
  });
  await_stop_file();
  Word killed_at = 0;
  std::ifstream(std::getenv("STOP_FILE")) >> killed_at;
  EXPECT_GT(std::ranges::count_if(times.get(), [&](Word time) { return time < killed_at; }),
            kRows * kColumns / 4);
}

// The program is suspended after the line, and the nodes free its uploads.
TEST(SuspendedLots, AreRunAgainIfTheirBlobsAreGone) {
  Twin<Word, 2> twin("twin", sheet());
  step([&] {
    twin.sweep({1, {Edge::wrap, Edge::wrap}, 1}, kCross);
    say("swept");
    await_stop_file();
    twin.sweep({1, {Edge::wrap, Edge::wrap}, 1}, kCross);
  });
  EXPECT_TRUE(twin.agrees());
}

// Idle workers repeat the lot that sleeps, and the sweeps take several passes.
TEST(IdleAfterLots, LeaveOneArray) {
  const auto array = fresh<Word>("array", sheet());
  step([&] {
    forall(sheet(), [=](Index y, Index x) {
      array(y, x) = y * x;
      if (y == kRows - 1 && x == kColumns - 1) std::this_thread::sleep_for(200ms);
    });
    stencil(array, Stencil<2>(1, {Edge::wrap, Edge::wrap}, 70), kCross);
  });
  say("saved");
  await_stop_file();
}

// One worker is slow. Its inputs are in the snapshot, in an earlier step's uploads, or only with
// it.
TEST(LaggingHome, ChangesNoBit) {
  constexpr Index kSide = 3072;
  const auto array = fresh<Word>("array", Domain{kSide, kSide});
  const auto fill = [&] { forall(array.domain(), [=](Index y, Index x) { array(y, x) = y * x; }); };
  const Index slow = on(array(0, 0), [] { return Index{getpid()}; });
  const auto sweep = [&] {
    stencil(array, Stencil<2>(1, {Edge::wrap, Edge::wrap}, 2), [slow](auto u) {
      if (u.index()[0] % 64 + u.index()[1] % 256 == 0 && getpid() == slow)
        std::this_thread::sleep_for(3ms);
      return u(1, -1) + 1;
    });
  };
  const auto expect_swept = [&](Index sweeps) {
    const auto is_wrong = [=](Index y, Index x) {
      const Index moved = (y + sweeps) % kSide * ((x + kSide - sweeps) % kSide);
      return Index{array(y, x) != static_cast<Word>(moved + sweeps)};
    };
    EXPECT_EQ(reduce(array.domain(), sum, is_wrong), 0);
  };
  fill();
  do {
    sweep();
    step_async(deferred, [&] { sweep(); });
    step_async(deferred, [&] { sweep(); }).wait();
    expect_swept(6);
    step(deferred, [&] { fill(), sweep(); });
    expect_swept(2);
    fill();
  } while (!std::filesystem::exists(std::getenv("STOP_FILE")));
}

}  // namespace
}  // namespace tarn::scenario
