// Blocks that go to their replicas, and not to the spill file, before their step is saved. The
// nodes have 2 MiB each for blocks.
#include <unistd.h>

#include <csignal>
#include <future>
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

std::vector<std::string> threads_of(pid_t process) {
  std::vector<std::string> names;
  std::error_code has_ended;
  for (const auto& thread :
       std::filesystem::directory_iterator("/proc/" + std::to_string(process) + "/task", has_ended))
    names.push_back(testing::read_text(thread.path() / "comm"));
  return names;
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

// A replay would note other workers. Threads called tarn-save are those of low priority.
TEST_F(EarlyUploads, AreSavedAtFullPrioritySoThatAKillReplaysOnlyTheNextStep) {
  const Array<Index, 1> writers = fresh<Index>("writers", spread(64));
  const Saving first = step_async([&] {
    fill<5>(1);
    forall(writers.domain(), [=](Index i) { writers(i) = getpid(); });
  });
  std::vector<Index> written_by;
  step_async([&] {
    forall(kSquare, [a = a](Index i, Index j) { a(i, j) = a(i, j) + 1; });
    from_outside([&] {
      ASSERT_TRUE(testing::eventually([&] { return writers(0) != 0; }));
      written_by = writers.get();
    });
    const auto worker = static_cast<pid_t>(written_by.at(0));
    EXPECT_THAT(threads_of(worker), ::testing::Not(::testing::Contains("tarn-save\n")));
    ASSERT_GT(worker, 0);
    kill(worker, SIGKILL);
    EXPECT_EQ(count_wrong(2), 0);
  }).wait();
  first.wait();
  EXPECT_EQ(writers.get(), written_by);
  EXPECT_EQ(count_wrong(2), 0);
  remove_now("writers");
}

// A lock keeps the second step unsaved until the third has begun, so that no snapshot keeps the
// second version. Only a node that comes back makes a step wait for the save, and so for the lock.
TEST_F(EarlyUploads, ThatOthersHaveReplacedSendTheNextStepToANewSnapshot) {
  step([&] { fill<4>(1); });
  std::promise<void> is_locked;
  std::promise<void> has_begun;
  std::future<bool> has_waited_for_save;
  const auto hold_lock = [&] {
    std::future_status beginning{};
    step(exclusive(a), [&] {
      is_locked.set_value();
      beginning = has_begun.get_future().wait_for(std::chrono::seconds(10));
    });
    return beginning == std::future_status::timeout;
  };
  step_async([&] {
    fill<4>(2);
    has_waited_for_save = std::async(std::launch::async, hold_lock);
    is_locked.get_future().wait();
  });
  Index version = 3;
  const auto read_after_another_write = [&] {
    has_begun.set_value();
    if (has_waited_for_save.get()) version = 2;
    from_outside([&] {
      ASSERT_TRUE(testing::eventually([&] { return a(0, 0) == 2; }));
      fill<4>(3);
    });
    // The snapshot keeps one older version.
    EXPECT_TRUE(testing::eventually([] { return blobs_held() <= 2 * kCopies; }));
    EXPECT_EQ(count_wrong(version), 0);
  };
  try {
    step_async(read_after_another_write).wait();
  } catch (const Conflict&) {
    EXPECT_EQ(version, 2);
  }
}

}  // namespace
}  // namespace tarn::scenario
