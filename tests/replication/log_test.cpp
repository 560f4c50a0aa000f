#include "store/storage/log.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simworld/world.hpp"
#include "store/replication/stored.hpp"
#include "store/storage/checksum.hpp"

namespace tarn::storage {
namespace {

using testing::ElementsAre;

constexpr GroupId kBusy{0};
constexpr GroupId kIdle{1};
constexpr std::uint64_t kSegmentBytes = 128 << 10;

class LogTest : public testing::Test {
 protected:
  Result<Log::Histories> reopen() {
    if (process != nullptr) process->crash();
    disk.lose_power();
    process = &world.start_node(NodeId{0});
    log = &process->make<Log>(*process, disk, kSegmentBytes, [this](GroupId group) {
      log->append({group, true, Buffer::copy_of("renewed")}, [] {});
    });
    return world.await<Log::Histories>([this](auto done) { log->open(done); });
  }

  bool save(GroupId group, bool checkpoint, const std::string& text) {
    const auto begin = [&](const Done<>& done) {
      log->append({group, checkpoint, Buffer::copy_of(text)}, [done] { done(Nothing{}); });
    };
    return world.await(begin, std::chrono::seconds(2)).ok();
  }

  std::string file_name() { return disk.list("log.")->front(); }

  void overwrite(std::uint64_t offset, Bytes bytes) {
    const auto file = *disk.open(file_name(), {});
    ASSERT_TRUE(file->write(offset, bytes).ok() && file->sync().ok());
  }

  static std::vector<std::string> texts(const GroupHistory& history) {
    std::vector<std::string> all;
    all.reserve(history.records.size());
    for (const Buffer& record : history.records) all.emplace_back(record.text());
    return all;
  }

  void SetUp() override {
    ASSERT_TRUE(reopen().ok());
    ASSERT_TRUE(save(kBusy, true, "first"));
  }

  sim::World world{1};
  sim::Disk& disk = world.add_disk();
  sim::Process* process = nullptr;
  Log* log = nullptr;
};

TEST_F(LogTest, GivesBackEachGroupsRecordsFromItsLastCheckpoint) {
  ASSERT_TRUE(save(kBusy, false, "a") && save(kIdle, true, "b") && save(kBusy, true, "c"));
  ASSERT_TRUE(reopen().ok());
  ASSERT_TRUE(save(kBusy, false, "d"));
  const auto histories = reopen();
  EXPECT_THAT(texts(histories->at(kBusy)), ElementsAre("c", "d"));
  EXPECT_THAT(texts(histories->at(kIdle)), ElementsAre("b"));
  EXPECT_LE(disk.bytes_stored(), 64 << 10);
}

TEST_F(LogTest, RecordsThatWaitTogetherShareAFrame) {
  for (int i = 0; i < 100; ++i) log->append({kBusy, false, Buffer::copy_of("x")}, [] {});
  ASSERT_TRUE(save(kBusy, false, "x"));
  LogFiles files(disk, kSegmentBytes, 0);
  EXPECT_EQ(files.load()->size(), 2);
}

TEST_F(LogTest, ATornWriteLosesOnlyItself) {
  const std::string large(5 * kPageSize, 'x');
  std::size_t saved = 1;
  for (int i = 0; i < 20; ++i) {
    disk.stop_after(1, [] {});
    const bool acknowledged = save(kBusy, false, large);
    EXPECT_FALSE(acknowledged);
    const GroupHistory history = reopen()->at(kBusy);
    EXPECT_FALSE(history.damaged);
    EXPECT_THAT(history.records.size(), testing::AnyOf(saved, saved + 1));
    ASSERT_TRUE(save(kBusy, true, "again"));
  }
}

TEST_F(LogTest, DamageIsReportedForGroupsWithNoLaterCheckpoint) {
  ASSERT_TRUE(save(kBusy, false, "lost") && save(kBusy, false, "after") && save(kIdle, true, "b"));
  overwrite(kPageSize + 40, Buffer::copy_of("garbage").bytes());
  const auto histories = reopen();
  EXPECT_TRUE(histories->at(kBusy).damaged);
  EXPECT_THAT(texts(histories->at(kBusy)), ElementsAre("first"));
  EXPECT_FALSE(histories->at(kIdle).damaged);
  ASSERT_TRUE(save(kBusy, true, "repaired"));
  EXPECT_FALSE(reopen()->at(kBusy).damaged);
}

TEST_F(LogTest, AnIdleGroupDoesNotPinOldSegments) {
  ASSERT_TRUE(save(kIdle, true, "idle"));
  for (int i = 0; i < 1000; ++i) {
    ASSERT_TRUE(save(kBusy, false, "x"));
    ASSERT_LE(disk.bytes_stored(), 4 * kSegmentBytes);
  }
  const auto histories = reopen();
  EXPECT_THAT(texts(histories->at(kIdle)), ElementsAre("renewed"));
  EXPECT_FALSE(histories->at(kBusy).damaged);
}

TEST_F(LogTest, AFailedSyncIsNeverAcknowledged) {
  disk.fail_next_sync();
  EXPECT_FALSE(save(kBusy, false, "a"));
  EXPECT_FALSE(save(kBusy, false, "b"));
  EXPECT_EQ(log->health().code, Code::kIo);
}

TEST_F(LogTest, AFullDiskDelaysAWriteUntilThereIsRoom) {
  disk.set_capacity(disk.bytes_stored());
  EXPECT_FALSE(save(kBusy, false, std::string(100'000, 'x')));
  EXPECT_EQ(log->health().code, Code::kNoSpace);
  disk.unlimit_capacity();
  EXPECT_TRUE(save(kBusy, false, "b"));
  EXPECT_EQ(reopen()->at(kBusy).records.size(), 3);
}

TEST_F(LogTest, UnknownVersionsAreRefused) {
  std::array<std::uint64_t, 4> header{0x00000002'676f6c54};
  const std::string name = file_name();
  header[3] = checksum_of(std::as_bytes(std::span(header).first(3))) ^
              checksum_of(std::as_bytes(std::span(name)));
  overwrite(kPageSize, std::as_bytes(std::span(header)));
  EXPECT_EQ(reopen().code(), Code::kDenied);
  EXPECT_EQ(replication::replay({{Buffer::copy_of("\x07")}}).code(), Code::kDenied);
}

}  // namespace
}  // namespace tarn::storage
