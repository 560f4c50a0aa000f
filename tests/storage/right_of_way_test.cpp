#include "store/storage/right_of_way.hpp"

#include <gmock/gmock.h>

#include <atomic>
#include <thread>

namespace tarn::storage {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
constexpr std::size_t kLeast = RightOfWay::kLeastWindow;
constexpr std::size_t kMost = RightOfWay::kMostWindow;

std::vector<std::size_t> slices_of(
    RightOfWay& way, std::size_t size, const std::function<void()>& meanwhile = [] {}) {
  std::vector<std::size_t> sizes;
  std::size_t next = 0;
  const Status status = way.in_slices(size, [&](std::size_t offset, std::size_t count) {
    EXPECT_EQ(offset, std::exchange(next, next + count));
    sizes.push_back(count);
    meanwhile();
    return Status{};
  });
  EXPECT_TRUE(status.ok() && next == size);
  return sizes;
}

TEST(RightOfWay, SlicesAreSmallOnlyWhileTheLogIsInUse) {
  RightOfWay way;
  const auto log = [&] {
    way.begin_urgent();
    way.end_urgent();
  };
  EXPECT_THAT(slices_of(way, 2 * kMost), ElementsAre(kMost, kMost));
  log();
  EXPECT_THAT(slices_of(way, kMost, log), Each(kLeast));
  EXPECT_THAT(slices_of(way, 7 * kLeast + kMost),
              ElementsAre(kLeast, 2 * kLeast, 4 * kLeast, kMost));
}

TEST(RightOfWay, AStuckLogStopsNoTransfer) {
  RightOfWay way;
  way.begin_urgent();
  EXPECT_THAT(slices_of(way, 2 * kLeast), ElementsAre(kLeast, kLeast));
}

TEST(RightOfWay, AFaultEndsATransferAndFreesItsRoom) {
  RightOfWay way;
  int calls = 0;
  const auto fail = [&](std::size_t, std::size_t) { return fault(Code::kIo, "call {}", ++calls); };
  EXPECT_EQ(way.in_slices(2 * kMost, fail).message, "call 1");
  EXPECT_THAT(slices_of(way, kMost), ElementsAre(kMost));
}

TEST(RightOfWay, TransfersShareOneWindow) {
  RightOfWay way;
  std::atomic<std::size_t> in_flight = 0;
  const auto move = [&](std::size_t, std::size_t size) {
    EXPECT_LE(in_flight += size, kMost);
    std::this_thread::yield();
    in_flight -= size;
    return Status{};
  };
  std::vector<std::jthread> threads;
  for (std::size_t size = kLeast; size <= 2 * kMost; size *= 2) {
    threads.emplace_back([&, size] {
      for (int i = 0; i < 100; ++i) EXPECT_TRUE(way.in_slices(size, move).ok());
    });
  }
  for (int i = 0; i < 100; ++i) {
    way.begin_urgent();
    way.end_urgent();
    std::this_thread::yield();
  }
}

}  // namespace
}  // namespace tarn::storage
