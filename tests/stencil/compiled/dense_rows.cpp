// Rows run in a dense version of the body where they can. That may change no answer and no error.
#include "../serial.hpp"
#include "unfinished.hpp"

namespace tarn::scenario {
namespace {

constexpr Index kRows = 37;
constexpr Index kColumns = 1003;

Domain<2> grid(Index block_rows = 8, Index block_columns = 100) {
  return Domain{kRows, kColumns}.distributed(Distribution::block, {block_rows, block_columns});
}

// Runs `out(y, x) = value(in, y, x)` where `moves(y, x)`, and a sum of the same.
template <class T, class Moves, class Value>
void expect_right(Moves moves, Value value, bool has_guards = false) {
  for (const Domain<2>& layout : {grid(), grid(5, 77), grid(kRows, kColumns)}) {
    const Twin<T, 2> in("in", layout);
    Twin<T, 2> out("out", grid(), 2);
    const auto mark = [](T result, Index y, Index x) {
      return detail::to_bits(result) * static_cast<std::uint64_t>(y * kColumns + x);
    };
    std::uint64_t total = 0;
    const auto loops = [&] {
      forall(grid(), [=, a = in.array, b = out.array](Index y, Index x) {
        if (moves(y, x)) b(y, x) = static_cast<T>(value(a, y, x));
      });
      total = reduce(grid(), sum, [=, a = in.array](Index y, Index x) {
        return moves(y, x) ? mark(static_cast<T>(value(a, y, x)), y, x) : 0;
      });
    };
    if (has_guards) {
      EXPECT_EQ(most_unfinished_after(loops), 0);
    } else {
      loops();
    }
    const auto read = [&](Index y, Index x) { return in.values[y * kColumns + x]; };
    std::uint64_t expected = 0;
    for (Index k = 0; k < kRows * kColumns; ++k) {
      const Index y = k / kColumns, x = k % kColumns;
      if (moves(y, x)) expected += mark(out.values[k] = static_cast<T>(value(read, y, x)), y, x);
    }
    EXPECT_TRUE(out.agrees());
    EXPECT_EQ(total, expected);
  }
}

constexpr auto kEverywhere = [](Index, Index) { return true; };

// A sanitizer's checks are calls that the compiler can't see into. Builds with sanitizers run
// this test in the program stencil-unchecked.
#if defined(__OPTIMIZE__) && !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
// How many iterations of the work's last loop were lent out, as TARN_REPORT=2 tells. The adaptive
// policy does that if a worker waits for a core, and they then can't be dense.
Index lent_by(const std::function<void()>& work) {
  ::testing::internal::CaptureStderr();
  work();
  const std::string trace = ::testing::internal::GetCapturedStderr();
  constexpr std::string_view kKey = " moved=";
  const std::size_t at = trace.rfind(kKey);
  return at == std::string::npos ? 0 : std::stol(trace.substr(at + kKey.size()));
}

struct Counts {
  Index dense = 0;
  Index lent = 0;
};

// As it changes, no loop is repeated often enough to run by a plan instead.
volatile int tries_so_far = 0;

// Lending may excuse a try, but not all of them.
void expect_mostly_dense(Index iterations, const std::function<Counts()>& attempt) {
  constexpr int kMostTries = 50;
  for (int tries = 0; tries < kMostTries; ++tries) {
    tries_so_far = tries_so_far + 1;
    const auto [dense, lent] = attempt();
    ASSERT_GT(dense, iterations / 2 - lent);
    if (dense > iterations / 2) return;
  }
  FAIL() << "every try lent too much to be mostly dense";
}

// The dense version rules itself out silently.
TEST(DenseVersions, AreUsedForAPlainBody) {
  expect_mostly_dense(kRows * kColumns, [] {
    const Twin<double, 2> twin("a", grid());
    const Index lent = lent_by([&] {
      forall(grid(), [a = twin.array](Index y, Index x) {
        if (x > 0) a(y, x) = is_in(detail::Version::kDense) ? 1e300 : a(y, x) - a(y, x - 1);
      });
    });
    return Counts{std::ranges::count(twin.array.get(), 1e300), lent};
  });
}

// Each row begins and ends with a read that wraps, and the first and last miss throughout.
TEST(DenseVersions, AreUsedForABodyWithNestedHelpersThatWrap) {
  constexpr Index kSide = 256;
  const Domain square = Domain{kSide, kSide}.distributed(Distribution::block, {kSide / 2, 64});
  const Twin<double, 2> in("in", square), out("out", square, 2);
  const auto rule = [](auto u) {
    return u(0, -1) * u(0, 1) - u(-1, 0) * u(1, 0) + u(1, 1) * u(-1, -1) - u(1, -1) * u(-1, 1);
  };
  const auto rounds = [&, a = in.array, b = out.array] {
    for (int round = 0; round < 3; ++round) {
      tries_so_far = tries_so_far + 1;  // A replay repeats them all.
      forall(square, [=](Index y, Index x) {
        const double value = rule([&](int j, int i) -> double {
          const double near = a((y + j + kSide) % kSide, (x + i + kSide) % kSide);
          return is_in(detail::Version::kDense) ? NAN : near;
        });
        b(y, x) = std::isnan(value) ? 1e300 : value;
      });
    }
  };
  expect_mostly_dense(kSide * kSide, [&] {
    const Index lent = lent_by([&] { step(rounds); });
    return Counts{std::ranges::count(out.array.get(), 1e300), lent};
  });
}
#endif

TEST(DenseRows, ReadTheirOwnElements) {
  const auto scaled = [](const auto& a, Index y, Index x) { return a(y, x) / 2 + 1; };
  expect_right<float>(kEverywhere, scaled);
  expect_right<std::int64_t>(kEverywhere, scaled);
  expect_right<std::uint8_t>([](Index y, Index x) { return (y + x) % 3 != 0; }, scaled);
}

TEST(DenseRows, ReadAcrossBlocksAndStopAtEdges) {
  expect_right<double>(
      [](Index y, Index x) { return y > 0 && y < kRows - 1 && x >= 2 && x < kColumns - 70; },
      [](const auto& a, Index y, Index x) {
        return a(y - 1, x) + a(y + 1, x + 1) - a(y, x - 2) + a(y, x + 70);
      });
}

TEST(DenseRows, ReadAnywhere) {
  expect_right<double>(kEverywhere, [](const auto& a, Index y, Index x) {
    return a(y, (x + 1) % kColumns) + a(y, 0) - a(x % kRows, x) + a(y, kColumns - 1 - x);
  });
}

TEST(DenseRows, SeeTheirOwnWritesOnly) {
  Twin<std::int32_t, 2> a("a", grid()), b("b", grid(), 2);
  forall(grid(), [a = a.array, b = b.array](Index y, Index x) {
    a(y, x) = a(y, x) / 2;
    if (x % 300 == 299) b(y, x) = a(y, x);
    if (x == 555) b(y, 0) = 7;
  });
  for (Index k = 0; k < kRows * kColumns; ++k) {
    a.values[k] /= 2;
    if (k % kColumns % 300 == 299) b.values[k] = a.values[k];
    if (k % kColumns == 0) b.values[k] = 7;
  }
  EXPECT_TRUE(a.agrees());
  EXPECT_TRUE(b.agrees());
}

TEST(DenseRows, SkipNoDestructor) {
  const auto value = [](const auto& a, Index y, Index x) {
    const Guard guard;
    return a(y, x - 1) + a(kRows - 1 - y, x);
  };
  expect_right<double>([](Index, Index x) { return x > 0; }, value, /*has_guards=*/true);
}

[[gnu::noinline, noreturn]] void complain(const Array<double, 2>& a, Index x) {
  throw std::runtime_error(a(kRows - 1, kColumns - 1 - x) != 1e300 ? "bad cell" : "");
}

TEST(DenseRows, FailAtTheFirstIndexThatDoes) {
  const Twin<double, 2> twin("a", grid());
  const auto a = twin.array;
  const auto expect_failure = [&](const char* index, const char* cause, auto body) {
    EXPECT_THAT(error_from([&] { forall(grid(), body); }),
                AllOf(HasSubstr(index), HasSubstr(cause)));
    EXPECT_TRUE(twin.agrees());
  };
  expect_failure("at index (0, 1002)", "out of bounds",
                 [=](Index y, Index x) { a(y, x) = a(y, x + 1); });
  expect_failure("at index (0, 0)", "out of bounds", [=](Index y, Index x) {
    const double unused_there = a(y - 1, x);
    a(y, x) = y > 0 ? unused_there : 0;
  });
  expect_failure("at index (3, 150)", "bad cell", [=](Index y, Index x) {
    a(y, x) = a(y, x) + 1;
    if (y >= 3 && x >= 150) complain(a, x);
  });
  expect_failure("at index (4, 251)", "crashed", [=](Index y, Index x) {
    a(y, x) = a(y, x) + 1;
    if (y >= 4 && x >= 251) __builtin_trap();
  });
}

}  // namespace
}  // namespace tarn::scenario
