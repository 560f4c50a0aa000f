#include "history/history.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "simworld/random.hpp"

namespace tarn::history {
namespace {

constexpr Cell kX = 1;
constexpr Cell kY = 2;

Operation done(Instant began, Instant ended, std::vector<Access> accesses) {
  return {"done", began, ended, Outcome::kDone, std::move(accesses)};
}
Operation failed(Instant began, Instant ended, std::vector<Access> accesses) {
  return {"failed", began, ended, Outcome::kFailed, std::move(accesses)};
}
Operation unknown(Instant began, std::vector<Access> accesses, std::vector<Settlement> said = {}) {
  return {"unknown", began, began + 1, Outcome::kUnknown, std::move(accesses), std::move(said)};
}
bool passes(const History& history) { return !find_violation(history); }

TEST(History, AReadDuringAWriteSeesEitherValue) {
  EXPECT_TRUE(
      passes({done(1, 9, {write(kX, 5)}), done(2, 3, {read(kX, 0)}), done(4, 5, {read(kX, 5)})}));
}

TEST(History, AStaleReadIsCaughtAndExplained) {
  const auto violation = find_violation({done(1, 2, {write(kX, 5)}), done(3, 4, {read(kX, 0)})});
  EXPECT_THAT(violation, testing::Optional(testing::HasSubstr("The best order had: [1]==5")));
}

TEST(History, AValueMayNotGoBack) {
  EXPECT_FALSE(
      passes({done(1, 9, {write(kX, 5)}), done(2, 3, {read(kX, 5)}), done(4, 5, {read(kX, 0)})}));
}

TEST(History, AnAdditionCountsExactlyOnce) {
  const Operation addition = done(1, 2, {read(kX, 0), add(kX, 3)});
  EXPECT_TRUE(passes({addition, done(3, 4, {read(kX, 3)})}));
  EXPECT_FALSE(passes({addition, done(3, 4, {read(kX, 6)})}));
  EXPECT_FALSE(passes({addition, done(1, 2, {read(kX, 0), add(kX, 4)})}));
  EXPECT_FALSE(passes({unknown(1, {add(kX, 3)}), done(3, 4, {read(kX, 6)})}));
}

TEST(History, AnExchangeWritesOnlyIfItMatches) {
  const Operation seen = done(3, 4, {read(kX, 5)});
  EXPECT_TRUE(passes({done(1, 2, {exchange(kX, 0, 5)}), seen}));
  EXPECT_FALSE(passes({done(1, 2, {exchange(kX, 7, 5)}), seen}));
}

TEST(History, HalfACommitIsCaught) {
  const Operation half = done(2, 3, {read(kX, 1), read(kY, 0)});
  EXPECT_FALSE(passes({done(1, 9, {write(kX, 1), write(kY, 1)}), half}));
  EXPECT_FALSE(passes({unknown(1, {write(kX, 1), write(kY, 1)}), half}));
}

TEST(History, ACausalReversalIsCaught) {
  EXPECT_FALSE(passes({done(2, 3, {write(kX, 1)}), done(4, 5, {write(kY, 1)}),
                       done(1, 9, {read(kX, 0), read(kY, 1)})}));
}

TEST(History, WriteSkewIsCaught) {
  EXPECT_FALSE(
      passes({done(1, 9, {read(kX, 0), write(kY, 1)}), done(1, 9, {read(kY, 0), write(kX, 1)})}));
}

TEST(History, ABlockMayNotCoverAnElementWrite) {
  EXPECT_FALSE(passes({done(1, 9, {read(kX, 0), write(kX, 0), write(kY, 7)}),
                       done(2, 3, {write(kX, 4)}), done(10, 11, {read(kX, 0), read(kY, 7)})}));
}

TEST(History, AnErrorWritesNothing) {
  EXPECT_TRUE(passes({failed(1, 2, {write(kX, 5)}), done(3, 4, {read(kX, 0)})}));
  EXPECT_FALSE(passes({failed(1, 2, {write(kX, 5)}), done(3, 4, {read(kX, 5)})}));
}

TEST(History, AnUnknownOutcomeMayHappenLateOrNever) {
  History history{unknown(1, {write(kX, 5)}), done(3, 4, {read(kX, 0)})};
  EXPECT_TRUE(passes(history));
  history.push_back(done(5, 6, {read(kX, 5)}));
  EXPECT_TRUE(passes(history));
}

TEST(History, SettleBindsAnUnknownOutcome) {
  EXPECT_TRUE(passes({unknown(1, {write(kX, 5)}, {{3, true}}), done(4, 5, {read(kX, 5)})}));
  EXPECT_FALSE(passes({unknown(1, {write(kX, 5)}, {{3, true}}), done(4, 5, {read(kX, 0)})}));
  EXPECT_FALSE(passes({unknown(1, {write(kX, 5)}, {{3, false}}), done(4, 5, {read(kX, 5)})}));
  EXPECT_FALSE(passes({unknown(1, {write(kX, 5)}, {{3, false}, {4, true}})}));
  EXPECT_FALSE(passes({{"done", 1, 2, Outcome::kDone, {write(kX, 5)}, {{3, false}}}}));
}

bool applies(const Operation& operation, std::map<Cell, Value>& cells) {
  return std::ranges::all_of(operation.accesses, [&](const Access& access) {
    Value& held = cells[access.cell];
    if (!access.changes()) return (held == access.value) == (access.kind == Access::Kind::kRead);
    held = access.after(held);
    return true;
  });
}

// The definition itself. Unknown operations that come after every done one have not happened.
bool passes_by_brute_force(const History& history) {
  std::vector<std::size_t> order(history.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    std::map<Cell, Value> cells;
    Instant now = 0;
    auto left = std::ranges::count(history, Outcome::kDone, &Operation::outcome);
    for (const std::size_t i : order) {
      const bool is_done = history[i].outcome == Outcome::kDone;
      now = std::max(now, history[i].began);
      if (left == 0 || (is_done && now > history[i].ended) || !applies(history[i], cells)) break;
      left -= is_done ? 1 : 0;
    }
    if (left == 0) return true;
  } while (std::next_permutation(order.begin(), order.end()));
  return false;
}

TEST(History, ShortcutsAgreeWithTryingEveryOrder) {
  sim::Random random(1);
  std::map<bool, int> verdicts;
  for (int round = 0; round < 20'000; ++round) {
    History history(random.between(2, 6));
    for (Operation& operation : history) {
      operation.began = random.below(8);
      operation.ended = operation.began + random.below(5);
      operation.outcome = random.chance(0.6) ? Outcome::kDone : Outcome::kUnknown;
      operation.accesses.resize(random.between(1, 2));
      for (Access& access : operation.accesses) {
        access = {static_cast<Access::Kind>(random.below(5)), random.below(2), random.below(3),
                  random.below(3)};
      }
    }
    const bool verdict = passes_by_brute_force(history);
    ASSERT_EQ(passes(history), verdict) << "round " << round;
    ++verdicts[verdict];
  }
  EXPECT_GT(std::min(verdicts[true], verdicts[false]), 4000);
}

TEST(History, OneLostWriteIsFoundInALongConcurrentHistory) {
  constexpr Cell kCells = 16;
  sim::Random random(2);
  std::map<Cell, Value> cells;
  History history;
  Instant now = 100;
  for (; now < 200'000; now += 10) {
    const Cell cell = random.below(kCells);
    Operation operation = done(now - random.below(50), now + random.below(50), {});
    if (random.chance(0.5)) operation.accesses.push_back(read(cell, cells[cell]));
    if (random.chance(0.6)) operation.accesses.push_back(write(cell, cells[cell] = now));
    history.push_back(operation);
  }
  history.push_back(done(now + 100, now + 101, {}));
  for (const auto& [cell, value] : cells) history.back().accesses.push_back(read(cell, value));
  EXPECT_TRUE(passes(history));
  history.push_back(done(now + 60, now + 61, {write(3, 1)}));
  EXPECT_FALSE(passes(history));
}

}  // namespace
}  // namespace tarn::history
