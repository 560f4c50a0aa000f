#include "simworld/disk.hpp"

#include <gtest/gtest.h>

#include <set>

namespace tarn::sim {
namespace {

using storage::kPageSize;

class DiskTest : public testing::Test {
 protected:
  std::shared_ptr<storage::File> file() { return *disk.open("file", {.create = true}); }
  Status fill(char letter) {
    return file()->write(0, Buffer::adopt(std::string(2 * kPageSize, letter)).bytes());
  }
  void save(char letter) { ASSERT_TRUE(fill(letter).ok() && file()->sync().ok()); }

  std::string contents() {
    std::string text(*file()->size(), '?');
    EXPECT_TRUE(file()->read(0, std::as_writable_bytes(std::span(text))).ok());
    return text;
  }

  Random random{1};
  Disk disk{random};
};

TEST_F(DiskTest, APowerCutKeepsAnyMixOfUnsyncedPages) {
  std::set<std::string> outcomes;
  for (int i = 0; i < 200; ++i) {
    save('a');
    ASSERT_TRUE(fill('b').ok());
    disk.restart();
    ASSERT_EQ(contents()[0], 'b');
    disk.lose_power();
    outcomes.insert({contents().front(), contents().back()});
  }
  EXPECT_EQ(outcomes, (std::set<std::string>{"aa", "ab", "ba", "bb"}));
}

TEST_F(DiskTest, ARestoredImageForgetsSyncedWrites) {
  save('a');
  const Disk::Image image = disk.image();
  save('b');
  disk.restore(image);
  EXPECT_EQ(contents(), std::string(2 * kPageSize, 'a'));
}

TEST_F(DiskTest, CorruptionChangesSyncedBytes) {
  save('a');
  ASSERT_TRUE(disk.corrupt());
  disk.lose_power();
  EXPECT_NE(contents(), std::string(2 * kPageSize, 'a'));
}

TEST_F(DiskTest, AFailedSyncStopsChangesUntilARestart) {
  disk.fail_next_sync();
  EXPECT_EQ(file()->sync().code, Code::kIo);
  EXPECT_EQ(fill('a').code, Code::kIo);
  disk.restart();
  save('a');
}

TEST_F(DiskTest, AFullDiskTakesPartOfAWrite) {
  disk.set_capacity(kPageSize);
  EXPECT_EQ(fill('a').code, Code::kNoSpace);
  EXPECT_EQ(contents().size(), kPageSize);
}

}  // namespace
}  // namespace tarn::sim
