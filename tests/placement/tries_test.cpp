// Seeded tries of one loop, among workers that die, pause and hear late. The real ledgers, marks
// and planner decide what counts.
#include "placement/tries.hpp"

#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "placement/finished.hpp"
#include "placement/planner.hpp"

namespace tarn::placement {
namespace {

constexpr std::uint32_t kTriedBlocks = 6;
constexpr std::uint32_t kTriedBlockSize = 70;
constexpr std::uint32_t kTriedIterations = kTriedBlocks * kTriedBlockSize;
constexpr ArrayId kInput{1};
constexpr ArrayId kUnread{2};

enum class Mistake : std::uint8_t {
  kNone,
  kMissedTryIsForgiven,
  kLateSealIsTaken,
  kChangeIsNotTold,
  kStartsBeforeAllAreQuiet,
  kResumesNothing,
};

struct Increment {
  std::uint32_t iteration = 0;
  int version = 0;  // Of the input.
};

struct SimulatedWork {
  std::vector<Increment> increments;
  bool has_read(ArrayId array) const { return array == kInput; }
};

struct Ending {
  bool is_right = true;
  bool has_ended = false;
  int resumed = 0;
};

class TriedLoop {
 public:
  TriedLoop(std::uint64_t seed, Mistake mistake) : random_(seed), mistake_(mistake) {}

  // Faults never stop, and no try lives to run half of the iterations.
  Ending run(bool may_lose_all) {
    for (int k = 0; k < 300 && ending_.is_right && !ending_.has_ended; ++k) {
      run_try();
      if (may_lose_all && k < 6) disturb();
      if (chance(8)) workers_[draw(workers_.size())] = std::make_shared<Worker>();
    }
    return ending_;
  }

 private:
  struct Worker {
    TryLedger<SimulatedWork> ledger;
    LoopTry latest;
  };
  struct Part {
    std::shared_ptr<Worker> worker;  // One that has died is no longer among workers_.
    bool has_begun = false;
    bool is_held = false;
    int unarrived = 0;
    std::uint64_t delivered = 0;
    Finished finished;
    std::vector<Increment> unsealed;
  };
  struct Attempt {
    LoopTry tried;
    int version = 0;
    std::vector<NodeId> nodes;
    std::vector<Part> parts;
    std::vector<Increment> workspace;
    int allowance = 0;  // Of iterations, before its fault.
  };
  using Shared = std::shared_ptr<Attempt>;

  std::size_t draw(std::size_t count) { return random_() % count; }
  bool chance(std::size_t one_in) { return draw(one_in) == 0; }
  void later(std::function<void()> event) { events_.push_back(std::move(event)); }

  void disturb() {
    if (chance(4)) tries_.note_changed({kUnread});
    if (!chance(6)) return;
    ++version_;
    if (mistake_ != Mistake::kChangeIsNotTold) tries_.note_changed({kInput});
  }

  void send(const Shared& attempt, std::size_t from, std::function<void()> arrive) {
    ++attempt->parts[from].unarrived;
    later([attempt, from, arrive = std::move(arrive)] {
      arrive();
      --attempt->parts[from].unarrived;
      ++attempt->parts[from].delivered;
    });
  }

  void begin(const Shared& attempt, std::size_t k) {
    Part& part = attempt->parts[k];
    Worker& worker = *part.worker;
    const LoopTry& tried = attempt->tried;
    part.has_begun = true;
    part.is_held = tried.resumes;
    while (mistake_ == Mistake::kMissedTryIsForgiven && worker.latest.number + 1 < tried.number)
      worker.ledger.begin({tried.operation, ++worker.latest.number, true}, 0);
    if (tried.number > worker.latest.number) worker.latest = tried;
    for (const SimulatedWork& work :
         tried.number > 1 ? worker.ledger.begin(tried, 0) : std::vector<SimulatedWork>()) {
      for (const Increment increment : work.increments)
        send(attempt, k, [this, attempt, increment] {
          const auto [block, position] = std::div(increment.iteration, int{kTriedBlockSize});
          Part& origin = attempt->parts[block % attempt->parts.size()];
          // The product stops at a second mark, but that must never come.
          ending_.is_right &= origin.finished.add(block, kTriedBlockSize, position, 1);
          attempt->workspace.push_back(increment);
          ++ending_.resumed;
        });
    }
    if (mistake_ == Mistake::kStartsBeforeAllAreQuiet) part.is_held = false;
    if (!part.is_held) scout(attempt, k, k);
  }

  void scout(const Shared& attempt, std::size_t k, std::size_t origin) {
    const Finished& finished = attempt->parts[origin].finished;
    for (std::uint32_t block = origin; block < kTriedBlocks; block += attempt->parts.size())
      for (std::uint32_t at = 0;
           (at = finished.find(block, at, kTriedBlockSize, false)) < kTriedBlockSize; ++at)
        hop(attempt, k, block * kTriedBlockSize + at);
  }

  void hop(const Shared& attempt, std::size_t from, std::uint32_t iteration) {
    send(attempt, from, [=, this, to = draw(attempt->parts.size())] {
      if (!attempt->parts[to].has_begun || chance(4)) return hop(attempt, from, iteration);
      finish(attempt, to, iteration);
    });
  }

  void finish(const Shared& attempt, std::size_t k, std::uint32_t iteration) {
    --attempt->allowance;
    attempt->workspace.push_back({iteration, attempt->version});
    attempt->parts[k].unsealed.push_back(attempt->workspace.back());
    if (!chance(4)) return;
    later([this, attempt, k, increments = std::exchange(attempt->parts[k].unsealed, {})] {
      Worker& worker = *attempt->parts[k].worker;
      const LoopTry& tried = mistake_ == Mistake::kLateSealIsTaken ? worker.latest : attempt->tried;
      if (SimulatedWork* work = chance(20) ? nullptr : worker.ledger.open(tried, 0))
        work->increments.insert(work->increments.end(), increments.begin(), increments.end());
    });
  }

  // Events of tries that have been given up still happen.
  void run_events(const Attempt& attempt) {
    for (std::size_t count = draw(40); count > 0 && !events_.empty() && attempt.allowance > 0;
         --count) {
      std::swap(events_[draw(events_.size())], events_.back());
      const std::function<void()> event = std::move(events_.back());
      events_.pop_back();
      event();
    }
  }

  Shared launch() {
    const auto attempt = std::make_shared<Attempt>(Attempt{tries_.next(), version_});
    attempt->allowance = static_cast<int>(draw(kTriedIterations / 2));
    const std::size_t paused = chance(8) ? draw(workers_.size()) : workers_.size();
    for (std::size_t k = 0; k < workers_.size(); ++k) {
      if (k == paused) continue;
      attempt->nodes.push_back(static_cast<NodeId>(k));
      attempt->parts.push_back({workers_[k]});
    }
    for (std::size_t k = 0; k < attempt->parts.size(); ++k) later([=, this] { begin(attempt, k); });
    return attempt;
  }

  LoadReport gather(const Attempt& attempt) {
    LoadReport report;
    for (std::size_t k = 0; k < attempt.parts.size(); ++k) {
      const Part& part = attempt.parts[k];
      report.workers.push_back({.node = attempt.nodes[k],
                                .is_busy = !part.has_begun || part.unarrived > 0,
                                .awaits_sweep = part.is_held,
                                .delivered = part.delivered});
      run_events(attempt);
    }
    return report;
  }

  void run_try() {
    const Shared attempt = launch();
    Holders holders;
    Planner planner({{}, attempt->nodes}, holders, 0);
    for (bool is_released = false; attempt->allowance > 0 && !chance(200);) {
      const std::optional<Plan> plan = planner.answer(gather(*attempt), 0);
      if (!plan) return check(*attempt);
      if (plan->sweep == 0 || std::exchange(is_released, true)) continue;
      for (std::size_t k = 0; k < attempt->parts.size(); ++k)
        later([=, this] {
          if (std::exchange(attempt->parts[k].is_held, false)) scout(attempt, k, k);
        });
    }
    tries_.note_tried(mistake_ != Mistake::kResumesNothing && !chance(10));
  }

  void check(const Attempt& attempt) {
    std::vector<int> counts(kTriedIterations);
    for (const Increment increment : attempt.workspace) {
      ++counts[increment.iteration];
      ending_.is_right &= increment.version == version_;
    }
    ending_.is_right &= std::ranges::count(counts, 1) == kTriedIterations;
    ending_.has_ended = true;
  }

  std::mt19937_64 random_;
  const Mistake mistake_;
  std::vector<std::shared_ptr<Worker>> workers_{
      std::make_shared<Worker>(), std::make_shared<Worker>(), std::make_shared<Worker>(),
      std::make_shared<Worker>(), std::make_shared<Worker>()};
  std::vector<std::function<void()>> events_;
  LoopTries tries_{7};
  int version_ = 0;
  Ending ending_;
};

TEST(Tries, EachIterationCountsOnceAndTheLoopEndsThoughFaultsNeverStop) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    const Ending ending = TriedLoop(seed, Mistake::kNone).run(seed % 2 == 0);
    ASSERT_TRUE(ending.is_right) << "seed " << seed;
    ASSERT_TRUE(ending.has_ended) << "seed " << seed;
    ASSERT_GT(ending.resumed, 0) << "seed " << seed;
  }
}

TEST(Tries, EachPlantedMistakeIsCaught) {
  for (const Mistake mistake : {Mistake::kMissedTryIsForgiven, Mistake::kLateSealIsTaken,
                                Mistake::kChangeIsNotTold, Mistake::kStartsBeforeAllAreQuiet}) {
    bool is_caught = false;
    for (std::uint64_t seed = 0; seed < 300 && !is_caught; ++seed)
      is_caught = !TriedLoop(seed, mistake).run(true).is_right;
    EXPECT_TRUE(is_caught) << "mistake " << static_cast<int>(mistake);
  }
  EXPECT_FALSE(TriedLoop(0, Mistake::kResumesNothing).run(false).has_ended);
}

TEST(Finished, AgreesWithAListOfFlags) {
  std::mt19937 random(1);
  for (const std::uint32_t size : {1U, 63U, 64U, 65U, 300U}) {
    Finished finished;
    std::vector<bool> flags(size);
    EXPECT_FALSE(finished.add(3, size, size, 1));
    for (std::uint32_t left = size; left > 0;) {
      const std::uint32_t first = random() % size;
      const auto next = [&](bool flag) {
        return std::find(flags.begin() + first, flags.end(), flag) - flags.begin();
      };
      ASSERT_EQ(finished.find(3, first, size, true), next(true));
      ASSERT_EQ(finished.find(3, first, size, false), next(false));
      std::vector<std::uint64_t> words(size - first), expected;
      for (std::uint32_t k = first; k < size; ++k) {
        words[k - first] = k;
        if (!flags[k]) expected.push_back(k);
      }
      words.resize(finished.remove_from(3, first, std::as_writable_bytes(std::span(words))));
      ASSERT_EQ(words, expected);
      if (flags[first]) {
        ASSERT_FALSE(finished.add(3, size, first, 1));
        continue;
      }
      const std::uint32_t count = 1 + random() % (next(true) - first);
      ASSERT_TRUE(finished.add(3, size, first, count));
      std::fill_n(flags.begin() + first, count, true);
      left -= count;
    }
    EXPECT_EQ(finished.find(3, 0, size, false), size);
    EXPECT_EQ(finished.find(4, 0, size, false), 0U);
  }
}

TEST(Finished, TakesSinglesAsItWouldOneByOne) {
  std::mt19937 random(2);
  for (int round = 0; round < 200; ++round) {
    const std::uint32_t high = random() % 3;
    const int bits = static_cast<int>(random() % 8);
    const std::uint64_t first = std::uint64_t{high} << 32 >> bits;
    // The first block starts elsewhere, and the second is padded.
    const auto size_of = [&](std::uint64_t block) {
      return block == first ? 0 : block == first + 1 ? 1U << bits >> 1 : 1U << bits;
    };
    Finished together, apart;
    for (int k = 0; k < 20 << bits; ++k) {
      const std::uint32_t low = random() % (4U << bits);
      const std::uint64_t block = first + (low >> bits);
      const std::uint32_t size = size_of(block), position = low % (1U << bits);
      const bool is_news = apart.add(block, size, position, 1);
      ASSERT_EQ(random() % 8 == 0 ? together.add(block, size, position, 1)
                                  : together.add_singles(high, {&low, 1}, bits, size_of),
                is_news);
      const std::uint32_t from = random() % (size + 1);
      for (const bool flag : {false, true})
        ASSERT_EQ(together.find(block, from, size, flag), apart.find(block, from, size, flag));
    }
  }
}

}  // namespace
}  // namespace tarn::placement
