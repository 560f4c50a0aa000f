// The worker jumps out of a body to replay it after a remote read, and when a shipped call strays
// from its block. Neither may change an answer or skip a destructor. Nodes have one thread here.
#include <cfenv>
#include <cstdlib>

#include "../serial.hpp"
#include "unfinished.hpp"

namespace tarn::scenario {
namespace {

using Word = std::uint64_t;
constexpr Index kSize = 1 << 21;  // Far more than the reads, so that few blocks are fetched whole.
constexpr Index kBlock = 1 << 14;
constexpr Index kIterations = 6000;

Word value_at(Index index) { return mix(index, 7); }
Index anywhere(Word bits) { return static_cast<Index>(bits % kSize); }
Index start_of(Index k) { return anywhere(mix(k, 1)); }

// Follows `links` dependent reads. They stay in the first one's block unless `strays`.
template <class Read>
[[gnu::always_inline]] inline Word chain(const Read& read, Index k, int links, bool strays) {
  Word hash = k;
  Index at = start_of(k);
  for (int link = 0; link < links; ++link) {
    hash = mix(hash, read(at));
    at = strays ? anywhere(hash) : at / kBlock * kBlock + anywhere(hash) % kBlock;
  }
  return hash;
}

class Shortcuts : public ::testing::Test {
 protected:
  static void SetUpTestSuite() {
    const auto table = fresh<Word>("table", spread(kSize, kBlock));
    forall(table.domain(), [=](Index i) { table(i) = value_at(i); });
  }

  // Runs `work(read, k, strays)` as an iteration and as a call. The caller's answer is the model.
  template <class Work>
  void expect_right(Work work, Index unfinished_after_call = 0) {
    const auto read = [table = table](Index i) -> Word { return table(i); };
    for (const Index one_stray_in : {1, 50, 1'000'000}) {
      std::vector<Word> expected(kIterations);
      for (Index k = 0; k < kIterations; ++k)
        expected[k] = work(value_at, k, k % one_stray_in == 0);

      const auto as_iterations = [&] {
        forall(out.domain(),
               [=, out = out](Index k) { out(k) = work(read, k, k % one_stray_in == 0); });
        EXPECT_TRUE(same_bits(out.get(), expected));
      };
      EXPECT_EQ(most_unfinished_after(as_iterations), 0);

      for (Word& word : expected) word = ~word;
      const auto as_calls = [&] {
        forall(out.domain(), [=, table = table, out = out](Index k) {
          out(k) = ~on(table(start_of(k)), [=] { return work(read, k, k % one_stray_in == 0); });
        });
        EXPECT_TRUE(same_bits(out.get(), expected));
      };
      EXPECT_LE(most_unfinished_after(as_calls), unfinished_after_call);
    }
  }

  const Array<Word, 1> table = open<Word, 1>("table");
  const Array<Word, 1> out = fresh<Word>("out", spread(kIterations, 500));
};

TEST_F(Shortcuts, FollowChainsOfEveryLength) {
  expect_right([](const auto& read, Index k, bool strays) {
    return chain(read, k, k % 100 == 0 ? 60 : k % 7, strays);
  });
}

TEST_F(Shortcuts, ReadOneElementTwice) {
  expect_right([](const auto& read, Index k, bool strays) {
    return chain(read, k, 2, strays) + chain(read, k, 3, strays);
  });
}

TEST_F(Shortcuts, SkipNoDestructor) {
  expect_right([](const auto& read, Index k, bool strays) {
    const Word before = chain(read, k, 1, strays);
    const Guard guard;
    return before + chain(read, k, 3, strays);
  });
}

template <class Read>
[[gnu::noinline]] Word guarded_chain(const Read& read, Index k, bool strays) {
  const Guard guard;
  return chain(read, k, 3, strays);
}

template <class Read>
[[gnu::noinline]] Word distant_chain(const Read& read, Index k, bool strays) {
  return chain(read, k, 3, strays);
}

TEST_F(Shortcuts, SkipNoDestructorInAnotherFrame) {
  expect_right([](const auto& read, Index k, bool strays) {
    const Word first = guarded_chain(read, k, strays);
    const Guard guard;
    return first + distant_chain(read, k + 1, strays);
  });
}

TEST_F(Shortcuts, SkipNoDestructorWhereNothingMayThrow) {
  expect_right([](const auto& read, Index k, bool strays) noexcept {
    const Guard guard;
    return chain(read, k, 3, strays);
  });
}

TEST_F(Shortcuts, KeepVectorsAndStrings) {
  expect_right([](const auto& read, Index k, bool strays) {
    std::vector<Word> words(k % 5 + 1, k);
    std::string text(k % 40, 'x');
    for (Word& word : words) text += std::to_string(word = chain(read, k, 2, strays));
    return std::hash<std::string>{}(text) + words.back();
  });
}

// A call that strays with memory in hand loses it, but only once in a launch.
TEST_F(Shortcuts, FreeWhatTheyAllocated) {
  expect_right(
      [](const auto& read, Index k, bool strays) {
        auto* volatile held = static_cast<Word*>(std::malloc(sizeof(Word)));
        note_begun();
        *held = chain(read, k, 3, strays);
        const Word hash = *held;
        std::free(held);
        note_ended();
        return hash;
      },
      1);
}

TEST_F(Shortcuts, ReadInHandlers) {
  expect_right([](const auto& read, Index k, bool strays) -> Word {
    try {
      const Word first = chain(read, k, 2, strays);
      if (first % 4 != 0) return first;
      throw std::runtime_error(std::to_string(first));
    } catch (const std::runtime_error& error) {
      const Word second = chain(read, k, 3, strays);
      return second + std::stoull(error.what()) + std::uncaught_exceptions();
    }
  });
}

TEST_F(Shortcuts, CountEachWriteOnceWhereverItComes) {
  const auto counts = fresh<Index>("counts", spread(64, 4));
  const auto read = [table = table](Index i) -> Word { return table(i); };
  const auto work = [=, out = out](Index k) {
    if (k % 5 == 0) counts(k % 64) += 1;
    if (k % 5 == 1) out(k) = 3;
    const Word first = chain(read, k, 2, k % 16 == 0);
    if (k % 5 == 2) counts(k % 64) += 1;
    out(k) = out(k) + first + chain(read, k, 3, k % 32 == 1);
  };
  forall(out.domain(), work);
  forall(out.domain(), [=, table = table](Index k) { on(table(start_of(k)), work, k); });

  std::vector<Word> expected(kIterations);
  std::vector<Index> expected_counts(64);
  for (Index k = 0; k < kIterations; ++k) {
    const Word once = chain(value_at, k, 2, k % 16 == 0) + chain(value_at, k, 3, k % 32 == 1);
    expected[k] = k % 5 == 1 ? 3 + once : 2 * once;
    if (k % 5 == 0 || k % 5 == 2) expected_counts[k % 64] += 2;
  }
  EXPECT_TRUE(same_bits(out.get(), expected));
  EXPECT_EQ(counts.get(), expected_counts);
}

TEST_F(Shortcuts, LetACallReadWhatItWroteInItsBlock) {
  const auto copy = fresh<Word>("copy", spread(kIterations, 100));
  forall(copy.domain(), [=](Index i) { copy(i) = i; });
  const Word total = reduce(copy.domain(), sum, [=](Index k) {
    const Index i = k * 7 % kIterations;
    return on(copy(i), [=]() -> Word {
      const Word old = copy(i);
      k % 2 == 0 ? void(copy(i) = old + 1) : copy(i) += 1;
      return copy(i) - old;
    });
  });
  EXPECT_EQ(total, kIterations);
}

TEST_F(Shortcuts, GiveAReductionEachValueOnce) {
  const auto read = [table = table](Index i) -> Word { return table(i); };
  const auto grid = Domain{60, 100}.distributed(Distribution::cyclic);
  Word expected = 0;
  for (Index k = 0; k < grid.size(); ++k) expected += chain(value_at, k, k % 6, true);
  const auto body = [=](Index y, Index x) {
    return chain(read, y * 100 + x, (y * 100 + x) % 6, true);
  };
  EXPECT_EQ(reduce(grid, sum, body), expected);
  EXPECT_EQ(reduce(grid, std::plus<>(), body), expected);
}

// Tracing this finds that it needs a value, without which it would never end.
TEST_F(Shortcuts, SearchOnTrueValuesInTheCallersRoundingMode) {
  const volatile double hidden = 49;  // Or the compiler may divide, to nearest.
  const auto search = [divisor = +hidden](const auto& read, Index k) {
    const Index first = start_of(k) / kBlock * kBlock + k;
    Index i = first;
    while (read(i) % 8 != 1) ++i;
    return static_cast<double>(i - first + 1) / divisor;
  };
  const auto found = fresh<double>("found", out.domain());
  std::fesetround(FE_UPWARD);
  forall(out.domain(), [=, table = table](Index k) {
    found(k) = on(table(start_of(k)), [=] { return search(table, k); });
  });
  std::vector<double> expected(kIterations);
  for (Index k = 0; k < kIterations; ++k) expected[k] = search(value_at, k);
  std::fesetround(FE_TONEAREST);
  EXPECT_TRUE(same_bits(found.get(), expected));
}

#if defined(__OPTIMIZE__) && defined(__x86_64__) && !defined(__SANITIZE_ADDRESS__) && \
    !defined(__SANITIZE_THREAD__)
// A call's other versions rule themselves out silently.
TEST_F(Shortcuts, RunAPlainCallUnchecked) {
  if (std::string_view(std::getenv("TARN_POLICY")) != "ship") return;
  const Index unchecked = reduce(out.domain(), sum, [table = table](Index k) {
    asm volatile("");  // An effect, so that the loop has no stages.
    const Index i = start_of(k);
    return on(table(i),
              [=] { return (table(i) != 0) * Index{is_in(detail::Version::kUnchecked)}; });
  });
  EXPECT_GT(unchecked, kIterations / 2);
}

TEST_F(Shortcuts, RunAPlainLoopOfCallsInStages) {
  if (std::string_view(std::getenv("TARN_POLICY")) != "ship") return;
  constexpr Index kMany = 50 * kIterations;
  const Index staged = reduce(Domain{kMany}, sum, [table = table](Index k) {
    const Index i = start_of(k % kIterations);
    return on(table(i), [=] { return (table(i) != 0) * Index{is_in(detail::Version::kStaged)}; });
  });
  EXPECT_GT(staged, kMany / 2);
}
#endif

TEST_F(Shortcuts, ReportAStrayOutOfBounds) {
  const auto body = [table = table](Index k) {
    const Index i = kSize - 1 - k % 9;
    on(table(i), [=]() -> Word { return table(i) + table(k == 777 ? kSize : i); });
  };
  EXPECT_THAT(error_from([&] { forall(out.domain(), body); }),
              AllOf(HasSubstr("at index (777)"), HasSubstr("out of bounds")));
}

}  // namespace
}  // namespace tarn::scenario
