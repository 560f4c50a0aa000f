// Blobs stay through scans, and give way to whatever has a better use for their memory.
#include "worker/workspace/kept_blobs.hpp"

#include <gtest/gtest.h>

#include <array>

#include "worker/workspace/memory.hpp"

namespace tarn::workspace {
namespace {

constexpr std::size_t kBlob = kPageBytes, kBlock = 3 * kBlob, kRoom = 20;

class KeepingBlobs : public ::testing::Test {
 protected:
  using Places = std::array<KeptBlobs::Place, 4 * kRoom>;

  KeepingBlobs() { blobs.set_most_bytes(kRoom * kBlob); }

  // Reads each block, and gives how many were there. A stencil also writes one for each.
  std::size_t scan(Places& read, Places* written = nullptr) {
    std::size_t hits = 0;
    for (std::size_t k = 0; k < read.size(); ++k) {
      hits += blobs.read(read[k]).empty() ? 0 : 1;
      blobs.note_miss(0, kBlock);
      blobs.advance(kBlock);
      blobs.offer(read[k], blob, KeptBlobs::Origin::kRead);
      if (written != nullptr) blobs.offer((*written)[k], blob, KeptBlobs::Origin::kWritten);
      EXPECT_FALSE(blobs.has_too_many());
    }
    return hits;
  }

  const Buffer blob = MutableBuffer(kBlob).freeze();
  Places first, second;
  KeptBlobs blobs;
};

TEST_F(KeepingBlobs, AreAllHitByEachScan) {
  EXPECT_EQ(scan(first), 0);
  for (int pass = 0; pass < 20; ++pass) EXPECT_EQ(scan(first), kRoom);
}

TEST_F(KeepingBlobs, ThatAreWrittenReplaceThoseJustRead) {
  scan(first);
  EXPECT_EQ(scan(first, &second), kRoom);
  EXPECT_EQ(scan(second), kRoom);
}

TEST_F(KeepingBlobs, GiveWayOnceTheyAreStale) {
  scan(first);
  for (int pass = 0; pass < 7; ++pass) scan(second);
  EXPECT_EQ(scan(second), kRoom);
}

TEST_F(KeepingBlobs, GiveWayToBlocksThatWouldFitAndToUnwrittenPages) {
  scan(first);
  blobs.unwritten_bytes = kBlob;
  EXPECT_TRUE(blobs.has_too_many());
  blobs.unwritten_bytes = 0;
  blobs.note_miss(blobs.now() - kBlock, kBlock);
  while (blobs.has_too_many()) ASSERT_TRUE(blobs.drop_one());
  EXPECT_EQ(blobs.bytes(), kRoom * kBlob - 2 * kBlock);
}

}  // namespace
}  // namespace tarn::workspace
