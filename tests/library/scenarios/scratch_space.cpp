// Serial loops whose state is only scratch space run on every node, and all others in the program.
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <numeric>
#include <stdexcept>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

using ::testing::Not;

constexpr Index kSize = 20'000;

const auto kOnEachNode = AllOf(HasSubstr("one thread of each node"), Not(HasSubstr("one thread:")));
const auto kOnOneNode = AllOf(HasSubstr("one thread:"), Not(HasSubstr("each node")));

// Returns what Tarn says about the loop, which also counts its iterations and assigns far elements.
template <class Value>
std::string expect_values(Value value, const std::function<Index(Index)>& expected) {
  static int loops = 0;
  const std::string name = ::testing::UnitTest::GetInstance()->current_test_info()->name();
  const auto out = fresh<Index>("out", spread(kSize, 500));
  const auto runs = fresh<Index>("runs", out.domain());
  ::testing::internal::CaptureStderr();
  forall({out.domain(), name.c_str(), ++loops}, [=](Index i) {
    out(kSize - 1 - i) = value(i);
    runs(i) += 1;
  });
  std::string note = ::testing::internal::GetCapturedStderr();
  std::vector<Index> all(kSize);
  for (Index i = 0; i < kSize; ++i) all[kSize - 1 - i] = expected(i);
  EXPECT_TRUE(out.get() == all);
  EXPECT_THAT(runs.get(), Each(1));
  return note;
}

[[gnu::noipa]] Index sum_through(Index* work, Index count, Index value) {
  std::fill_n(work, count, value);
  return std::accumulate(work, work + count, Index{0});
}

std::array<Index, 8> work;

TEST(ScratchSpace, InAStaticRunsOnEachNodeAndMainSeesTheLast) {
  const auto value = [](Index i) { return sum_through(work.data(), 1 + i % 8, i); };
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(expect_values(value, [](Index i) { return (1 + i % 8) * i; }), kOnEachNode);
    EXPECT_THAT(work, Each(kSize - 1));
  }
  EXPECT_EQ(reduce(spread(kSize), sum, [](Index i) { return sum_through(work.data(), 2, i); }),
            kSize * (kSize - 1));
}

TEST(ScratchSpace, InAThreadLocalVectorRunsOnEachNode) {
  static thread_local std::vector<Index> own;
  const auto value = [](Index i) {
    own.resize(300);
    return sum_through(own.data(), 300, i);
  };
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(expect_values(value, [](Index i) { return 300 * i; }), kOnEachNode);
    EXPECT_THAT(own, AllOf(::testing::SizeIs(300), Each(kSize - 1)));
  }
}

TEST(ScratchSpace, ThatOneIterationLeavesForADistantOneRunsOnOneNode) {
  static Index kept = 0;
  const auto value = [](Index i) {
    if (i == 100) kept = 7;
    return sum_through(work.data(), 8, i == kSize - 100 ? kept : 1);
  };
  EXPECT_THAT(expect_values(value, [](Index i) { return i == kSize - 100 ? 56 : 8; }), kOnOneNode);
}

TEST(ScratchSpace, ThatABodyFailsWithoutRunsOnOneNode) {
  static Index divisor = 0;
  const auto value = [](Index i) {
    if (i == 0) divisor = 3;
    if (divisor == 0) throw std::logic_error("not set up");
    return i / divisor;
  };
  EXPECT_THAT(expect_values(value, [](Index i) { return i / 3; }), kOnOneNode);
}

TEST(ScratchSpace, ThatABodyNeverEndsWithoutRunsOnOneNode) {
  static Index stride = 0;
  const auto value = [](Index i) {
    if (i == 0) stride = 4;
    Index steps = 0;
    for (Index at = 0; at < 20; at += sum_through(work.data(), 1, stride)) ++steps;
    return steps;
  };
  EXPECT_THAT(expect_values(value, [](Index) { return 5; }), kOnOneNode);
}

// The variables are the same on both sides of each seam, and the file is not.
TEST(ScratchSpace, InAFileRunsOnOneNode) {
  const auto value = [pid = getpid()](Index i) {
    const std::string path = std::string(std::getenv("TMPDIR")) + "/tally-" + std::to_string(pid);
    if (i == kSize - 1) unlink(path.c_str());
    if (i % 1000 != 0) return Index{0};
    const int file = ::open(path.c_str(), O_WRONLY | O_CREAT | (i == 0 ? O_TRUNC : O_APPEND), 0600);
    const Index length = write(file, "x", 1) == 1 ? lseek(file, 0, SEEK_END) : -1;
    close(file);
    return length;
  };
  EXPECT_THAT(expect_values(value, [](Index i) { return i % 1000 == 0 ? i / 1000 + 1 : 0; }),
              kOnOneNode);
}

}  // namespace
}  // namespace tarn::scenario
