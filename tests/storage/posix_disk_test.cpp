#include "store/storage/posix_disk.hpp"

#include <gmock/gmock.h>

#include <filesystem>
#include <thread>

#include "simworld/world.hpp"
#include "storage/sample_blobs.hpp"
#include "store/storage/blob_store.hpp"
#include "store/storage/log_list.hpp"
#include "store/storage/stopwatch.hpp"

namespace tarn::storage {
namespace {

using ::testing::ElementsAre;

// The parameter is a folder on the file system to test.
class PosixDiskTest : public ::testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    root = GetParam() + "/tarn-disk-XXXXXX";
    ASSERT_NE(::mkdtemp(root.data()), nullptr);
    auto opened = open_posix_disk(folder());
    ASSERT_TRUE(opened.ok()) << opened.status().message;
    disk = std::move(*opened);
  }
  void TearDown() override { std::filesystem::remove_all(root); }

  std::string folder() const { return root + "/cluster/node0"; }

  std::string root;
  std::unique_ptr<Disk> disk;
};

TEST_P(PosixDiskTest, OnlyOneNodeMayUseAFolder) {
  EXPECT_EQ(open_posix_disk(folder()).code(), Code::kBusy);
  disk.reset();
  EXPECT_TRUE(open_posix_disk(folder()).ok());
}

TEST_P(PosixDiskTest, RefusesAnEarlierVersionsBackupOverAStore) {
  const std::string lock = folder() + "/disk.lock";
  disk.reset();
  std::filesystem::resize_file(lock, 0);
  {
    const auto upgraded = open_posix_disk(folder());
    ASSERT_TRUE(upgraded.ok());
    ASSERT_TRUE(write_log_list(**upgraded, {"log.1"}).ok());
  }
  EXPECT_TRUE(open_posix_disk(folder()).ok());
  std::filesystem::resize_file(lock, 0);
  for (int start = 0; start < 2; ++start)
    EXPECT_THAT(open_posix_disk(folder()).status().message, ::testing::HasSubstr("copied over"));
  std::filesystem::remove(lock);
  for (int start = 0; start < 2; ++start) EXPECT_TRUE(open_posix_disk(folder()).ok());
}

TEST(Stopwatch, TimesTheOldestCallThatIsUnderWay) {
  constexpr Duration kPause = std::chrono::milliseconds(20);
  Stopwatch watch;
  {
    const Stopwatch::Lap first(watch);
    std::this_thread::sleep_for(kPause);
    { const Stopwatch::Lap second(watch); }
    const Stopwatch::Lap third(watch);
    EXPECT_GE(watch.longest(), kPause);
  }
  EXPECT_EQ(watch.longest(), Duration{});
}

TEST_P(PosixDiskTest, NamesFiles) {
  EXPECT_EQ(disk->open("log.1", {}).code(), Code::kNotFound);
  for (const char* name : {"log.2", "log.1", "other"})
    ASSERT_TRUE(disk->open(name, {.create = true}).ok());
  EXPECT_THAT(*disk->list("log."), ElementsAre("log.1", "log.2"));
  EXPECT_TRUE(disk->rename("log.1", "other").ok());
  EXPECT_TRUE(disk->remove("log.2").ok());
  EXPECT_TRUE(disk->remove("log.2").ok());
  EXPECT_THAT(*disk->list(""), ElementsAre("other"));
}

TEST_P(PosixDiskTest, ReadsWritesAndResizes) {
  const auto file = *disk->open("file", {.create = true});
  const Buffer bytes = sample_blob(1, 3 * kPageSize).bytes;
  ASSERT_TRUE(file->write(0, bytes.bytes()).ok());
  ASSERT_TRUE(file->allocate(0, 4 * kPageSize).ok());
  ASSERT_TRUE(file->punch(0, kPageSize).ok());
  ASSERT_TRUE(file->sync().ok());
  EXPECT_EQ(*file->size(), 4 * kPageSize);

  const MutableBuffer out(kPageSize);
  ASSERT_TRUE(file->read(kPageSize + 1, out.bytes()).ok());
  EXPECT_TRUE(out.freeze() == bytes.slice(kPageSize + 1, kPageSize));
  ASSERT_TRUE(file->truncate(100).ok());
  EXPECT_EQ(file->read(0, out.bytes()).code, Code::kCorrupt);
}

TEST_P(PosixDiskTest, WritesMorePiecesThanOneCallOrSliceTakes) {
  constexpr std::size_t kPages = 2500;
  const Payload sample{sample_blob(1, kPages * kPageSize).bytes};
  const Buffer bytes = flatten_into(MutableBuffer::for_transfer(size_of(sample)), sample);
  std::vector<Bytes> pieces;
  Payload expected;
  for (std::size_t page = 0; page + 3 <= kPages; page += 1 + page % 2) {
    expected.push_back(bytes.slice(page * kPageSize, (1 + page % 3) * kPageSize));
    pieces.push_back(expected.back().bytes());
  }
  for (const Traffic traffic : {Traffic::kOrdinary, Traffic::kBulk}) {
    const auto file = *disk->open("pieces", {.create = true, .direct = true, .traffic = traffic});
    ASSERT_TRUE(file->truncate(0).ok());
    ASSERT_TRUE(file->write_pieces(kPageSize, pieces).ok());
    const auto out = MutableBuffer::for_transfer(size_of(expected));
    ASSERT_TRUE(file->read(kPageSize, out.bytes()).ok());
    EXPECT_TRUE(out.freeze() == flatten(expected));
  }
}

TEST_P(PosixDiskTest, HoldsABlobStore) {
  sim::World world(1);
  const std::vector<std::size_t> sizes{1, 100, kPageSize, 500001, (std::size_t{3} << 20) + 5};
  sim::Process& writer = world.start_client();
  auto& first = writer.make<BlobStore>(writer, *disk);
  ASSERT_TRUE(first.open().ok());
  for (const std::size_t size : sizes) {
    const auto stored =
        world.await([&](auto done) { first.put(sample_key(size), sample_blob(size, size), done); });
    ASSERT_TRUE(stored.ok()) << stored.status().message;
  }
  writer.crash();

  sim::Process& reader = world.start_client();
  auto& second = reader.make<BlobStore>(reader, *disk);
  ASSERT_TRUE(second.open().ok());
  for (const std::size_t size : sizes) {
    const auto blob = world.await<Blob>([&](auto done) { second.get(sample_key(size), done); });
    ASSERT_TRUE(blob.ok()) << blob.status().message;
    EXPECT_TRUE(blob->bytes == sample_blob(size, size).bytes);
    second.erase(sample_key(size));
  }
  world.run_for(std::chrono::seconds(20));
  for (const auto& file : std::filesystem::directory_iterator(folder()))
    EXPECT_TRUE(file.file_size() == (file.path().filename() == "disk.lock" ? 8 : 0) ||
                file.path().filename() == "disk.reserve")
        << file.path();
}

INSTANTIATE_TEST_SUITE_P(On, PosixDiskTest, ::testing::Values(::testing::TempDir(), "/dev/shm"),
                         [](const auto& place) { return place.index == 0 ? "Disk" : "Tmpfs"; });

}  // namespace
}  // namespace tarn::storage
