// Programs and threads that run at once are strictly serializable.
#include <unistd.h>

#include <atomic>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

constexpr Index kSize = 256;
constexpr int kRoles = 6;
constexpr int kRounds = 15;
using Line = Array<Index, 1>;

void until_saved(const std::function<void()>& attempt) {
  while (true) {
    try {
      return attempt();
    } catch (const Conflict&) {
      continue;
    }
  }
}

// Each role adds 1 to the first element, in its own way. Those that read would lose an update if
// they were not serializable.
void count_up(int role) {
  const Line a = open<Index, 1>("counters");
  const auto rewrite = [&] { forall(a.domain(), [=](Index i) { a(i) = a(i) + (i == 0); }); };
  const std::array<std::function<void()>, kRoles> ways{
      rewrite,
      [&] { forall(a.domain(), [=](Index i) { a(i) += i == 0; }); },
      [&] { a(0) += 1; },
      [&] { on(a(kSize - 1), [=] { a(0) = a(0) + 1; }); },
      [&] { step(exclusive(a), rewrite); },
      [&] { until_saved([&] { step_async([&] { a(0) = a(0) + 1; }).wait(); }); }};
  for (int round = 0; round < kRounds; ++round) ways.at(role)();
}

// Transfers keep the total at zero, so any view of half a commit shows.
void transfer_or_audit(int role) {
  const Line from = open<Index, 1>("from"), to = open<Index, 1>("to");
  const auto audit = [&] {
    return reduce(from.domain(), sum, [=](Index i) { return from(i) + to(kSize - 1 - i); });
  };
  for (Index round = 0; round < kRounds; ++round) {
    const auto k = static_cast<Index>(mix(role, round) % kSize);
    const auto move = [=](Index i) {
      from(i) -= i;
      to((i + k) % kSize) += i;
    };
    const auto in_two_loops = [&] {
      forall(from.domain(), [=](Index i) { from(i) -= 1; });
      to(k) += kSize;
    };
    if (role == 0) forall(from.domain(), move);
    if (role == 1) on(to(k), move, k);
    if (role == 2) step(in_two_loops);
    if (role == 3) step_async(in_two_loops);
    if (role == 4) step([&] { EXPECT_EQ(audit(), 0); });
    for (int look = 0; role == 5 && look < 5; ++look) EXPECT_EQ(audit(), 0);
  }
}

// One role writes `from` and then `to`, each on its own. Nobody may see only the second.
void lead_or_watch(int role) {
  const Line from = open<Index, 1>("from"), to = open<Index, 1>("to");
  for (Index round = 1; role == 0 && round <= 200; ++round) {
    from(0) = round;
    to(kSize - 16) = round;
  }
  for (Index seen = 0; role > 0 && seen < 200;) {
    const auto look = [=] { return std::pair<Index, Index>(from(0), to(kSize - 16)); };
    const auto [first, second] = on(from(16 * role), look);
    EXPECT_THAT(first - second, ::testing::AnyOf(0, 1));
    EXPECT_GE(second, seen);
    seen = second;
  }
}

// Each role takes a seat only if all are free. Snapshot isolation alone would let several in.
void take_a_seat(int role) {
  const Line seats = open<Index, 1>("counters");
  for (Index round = 0; round < kRounds; ++round) {
    forall(Domain{1}, [=](Index) {
      Index taken = 0;
      for (Index other = 0; other < kRoles; ++other) taken += seats(16 * other + round);
      if (taken == 0) seats(16 * role + round) = 1;
    });
  }
}

void expect_serializable(const std::function<void(int, Role)>& together) {
  Line counters = fresh<Index>("counters", spread(kSize));
  together(kRoles, count_up);
  EXPECT_EQ(Index(counters(0)), kRoles * kRounds);

  counters = fresh<Index>("counters", spread(kSize));
  together(kRoles, take_a_seat);
  EXPECT_EQ(reduce(counters.domain(), sum, [=](Index i) { return counters(i); }), kRounds);

  const Line from = fresh<Index>("from", spread(kSize)), to = fresh<Index>("to", spread(kSize));
  together(3, lead_or_watch);
  from(0) = to(kSize - 16) = 0;
  together(kRoles, transfer_or_audit);
  EXPECT_EQ(reduce(to.domain(), sum, [=](Index i) { return from(i) + to(i); }), 0);
  EXPECT_LT(Index(from(0)), 1 - 2 * kRounds);
}

TEST(Programs, AreSerializable) { expect_serializable(in_programs); }
TEST(Threads, AreSerializable) { expect_serializable(in_threads); }

TEST(Programs, MergeBlindWritesToOneBlock) {
  const Line a = fresh<Index>("counters", Domain{4000});
  in_programs(4, [](int role) {
    const Line mine = open<Index, 1>("counters");
    for (Index round = 1; round <= 5; ++round)
      step([&] { forall(Domain{1000}, [=](Index i) { mine(4 * i + role) = round; }); });
  });
  EXPECT_THAT(a.get(), Each(5));
}

// Runs `main` while other threads repeat `disturb`.
void disturbed(const std::function<void()>& disturb, const std::function<void()>& main) {
  std::atomic<bool> done = false;
  in_threads(4, [&](int role) {
    while (role > 0 && !done) disturb();
    if (role > 0) return;
    EXPECT_EQ(error_from(main), "no error");
    done = true;
  });
}

TEST(Threads, CannotStarveASlowLoop) {
  const Line a = fresh<Index>("counters", spread(kSize));
  std::atomic<Index> added = 0;
  const auto slowly = [=](Index i) {
    usleep(3000);
    a(i) = a(i) + 1;
  };
  disturbed([&] { a(added++ * 16 % kSize) += 1; },
            [&] {
              for (int round = 0; round < 3; ++round) forall(a.domain(), slowly);
            });
  EXPECT_EQ(reduce(a.domain(), sum, [=](Index i) { return a(i); }), 3 * kSize + added);
}

TEST(Threads, ThatMakeArraysDoNotDisturbAStep) {
  const Line a = fresh<Index>("counters", spread(kSize));
  std::atomic<int> made = 0;
  const auto make_one = [&] {
    const std::string name = "passing/" + std::to_string(made++);
    fresh<int>(name, spread(kSize));
    tarn::remove(name);
  };
  disturbed(make_one, [&] {
    step([&] {
      for (int round = 0; round < 20; ++round)
        forall(a.domain(), [=](Index i) { a(i) = a(i) + 1; });
    });
  });
  EXPECT_THAT(a.get(), Each(20));
}

}  // namespace
}  // namespace tarn::scenario
