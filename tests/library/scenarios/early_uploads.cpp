// Blocks that go to their replicas, and not to the spill file, before their step is saved. The
// nodes have 2 MiB each for blocks.
#include <regex>

#include "scenario.hpp"

namespace tarn::scenario {
namespace {

constexpr Index kSide = 1536;  // 18 MiB.
constexpr Index kBlocks = kSide / 64 * (kSide / 64);
constexpr Index kCopies = 3 * kBlocks;
const Domain<2> kSquare = Domain{kSide, kSide}.distributed(Distribution::block, {64, 64});

Index blobs_held() {
  const std::string status = testing::run({{testing::built("tarn"), "status", "--json"},
                                           {{"TARN_CLUSTER", std::getenv("TARN_CLUSTER")}}})
                                 .out;
  const std::regex count("\"blobs_held\": *(\\d+)");
  Index total = 0;
  for (std::sregex_iterator match(status.begin(), status.end(), count), end; match != end; ++match)
    total += std::stoll((*match)[1]);
  return total;
}

bool comes_to_hold(Index blobs) {
  return testing::eventually([&] { return blobs_held() == blobs; });
}

class EarlyUploads : public ::testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(comes_to_hold(0)); }
  void TearDown() override { remove_now("a"); }

  // Each number is another body, with a habit of its own.
  template <int Body>
  void fill(Index salt) const {
    forall(kSquare, [a = a, salt](Index i, Index j) { a(i, j) = i * kSide + j + salt; });
  }
  Index count_wrong(Index salt, Index diagonal = 0) const {
    return reduce(kSquare, sum, [a = a, salt, diagonal](Index i, Index j) {
      return Index{a(i, j) != i * kSide + j + salt + (i == j ? diagonal : 0)};
    });
  }
  static bool has_uploaded_most() {
    return testing::eventually([] { return blobs_held() > kCopies + kCopies / 3; });
  }

  const Array<Index, 2> a = fresh<Index>("a", kSquare);
};

TEST_F(EarlyUploads, AreSeenOnlyByTheirStepAndAreFreedIfItFails) {
  step([&] { fill<0>(1); });
  const auto failing = [&] {
    fill<0>(2);
    EXPECT_TRUE(has_uploaded_most());
    EXPECT_EQ(count_wrong(2), 0);
    from_outside([&] { EXPECT_EQ(count_wrong(1), 0); });
    throw Error("it gives up");
  };
  EXPECT_EQ(error_from([&] { step(failing); }), "it gives up");
  EXPECT_TRUE(comes_to_hold(kCopies));
  EXPECT_EQ(count_wrong(1), 0);
}

TEST_F(EarlyUploads, AreNotMadeOfBlocksThatTheStepWritesAgain) {
  for (const Index salt : {1, 2}) {
    ASSERT_TRUE(
        comes_to_hold((salt - 1) * kCopies));  // A save that was tried twice leaves garbage.
    step([&] {
      fill<1>(0);
      EXPECT_LE(blobs_held(), (salt - 1) * kCopies);
      fill<2>(salt);
    });
  }
  EXPECT_EQ(count_wrong(2), 0);
}

TEST_F(EarlyUploads, GiveWayToLaterWritesAllTheSame) {
  step([&] { fill<3>(1); });
  step_async([&] {
    fill<3>(2);
    EXPECT_TRUE(has_uploaded_most());
    forall(Domain{kSide}, [a = a](Index i) { a(i, i) += 5; });
  });
  step_async([&] { EXPECT_EQ(count_wrong(2, 5), 0); }).wait();
  EXPECT_TRUE(comes_to_hold(kCopies));
  EXPECT_EQ(count_wrong(2, 5), 0);
}

// If a node has seemed silent, the last step may start from a snapshot that keeps the second
// version, and rightly see that. It then shows nothing of uploads, so this goes on until one
// doesn't.
TEST_F(EarlyUploads, ThatOthersHaveReplacedSendTheNextStepToANewSnapshot) {
  Index seen = 2;
  const auto read_after_another_write = [&] {
    from_outside([&] {
      ASSERT_TRUE(testing::eventually([&] { return a(0, 0) == 2; }));
      fill<4>(3);
    });
    // The snapshot keeps the first version.
    EXPECT_TRUE(testing::eventually([] { return blobs_held() <= 2 * kCopies; }));
    const auto [least, most] =
        reduce(kSquare, std::tuple(min, max),
               [a = a](Index i, Index j) -> Index { return a(i, j) - (i * kSide + j); });
    EXPECT_EQ(least, most);
    seen = least;
  };
  for (int run = 0; run < 10 && seen == 2; ++run) {
    seen = 0;
    step([&] { fill<4>(1); });
    step_async([&] { fill<4>(2); });
    try {
      step_async(read_after_another_write).wait();
    } catch (const Conflict&) {
      EXPECT_EQ(seen, 2);
    }
  }
  EXPECT_EQ(seen, 3);
}

}  // namespace
}  // namespace tarn::scenario
