#include "store/storage/blob_store.hpp"

#include <gmock/gmock.h>

#include <cstring>

#include "simworld/world.hpp"
#include "storage/sample_blobs.hpp"

namespace tarn::storage {
namespace {

using namespace std::chrono_literals;
using Presence = BlobStore::Presence;
constexpr std::size_t kMiB = std::size_t{1} << 20;

struct Rig {
  explicit Rig(std::uint64_t seed = 1) : world(seed) { EXPECT_TRUE(start().ok()); }

  Status start(std::optional<std::uint64_t> max_bytes = {}) {
    process = &world.start_node(NodeId{0});
    store = &process->make<BlobStore>(*process, disk, max_bytes);
    return store->open();
  }
  Status power_cycle(std::optional<std::uint64_t> max_bytes = {}) {
    process->crash();
    disk.lose_power();
    return start(max_bytes);
  }

  Code put(std::uint64_t number, const Blob& blob) {
    return world.await([&](auto done) { store->put(sample_key(number), blob, done); }).code();
  }
  Code put(std::uint64_t number, std::size_t size) {
    return put(number, sample_blob(number, size));
  }
  Result<Blob> get(std::uint64_t number) {
    return world.await<Blob>([&](auto done) { store->get(sample_key(number), done); });
  }
  bool holds(std::uint64_t number, std::size_t size) {
    const auto blob = get(number);
    return blob.ok() && blob->bytes == sample_blob(number, size).bytes;
  }

  // Changes one page of a file behind the store's back.
  void edit(const std::string& name, std::uint64_t page,
            const std::function<void(std::span<std::byte>)>& change) {
    const auto file = *disk.open(name, {});
    const MutableBuffer bytes(kPageSize, kPageSize);
    ASSERT_TRUE(file->read(page * kPageSize, bytes.bytes()).ok());
    change(bytes.bytes());
    ASSERT_TRUE(file->write(page * kPageSize, bytes.bytes()).ok());
    ASSERT_TRUE(file->sync().ok());
  }
  void damage(const std::string& name, std::uint64_t page) {
    edit(name, page, [](std::span<std::byte> bytes) { bytes[20] ^= std::byte{1}; });
  }

  sim::World world;
  sim::Disk& disk = world.add_disk();
  sim::Process* process = nullptr;
  BlobStore* store = nullptr;
};

TEST(BlobStore, KeepsBlobsOfEverySizeThroughAPowerCut) {
  Rig rig;
  const std::vector<std::size_t> sizes{1, 100, kPageSize, kPageSize + 1, kMiB, 17 * kMiB + 3};
  for (const std::size_t size : sizes) ASSERT_EQ(rig.put(size, size), Code::kOk);
  ASSERT_TRUE(rig.power_cycle().ok());
  for (const std::size_t size : sizes) EXPECT_TRUE(rig.holds(size, size)) << size;
  EXPECT_EQ(rig.get(2).code(), Code::kNotFound);
}

TEST(BlobStore, WritesAlignedAndUnalignedBlobsTogether) {
  Rig rig;
  const std::vector<std::size_t> sizes{7, 100'000, 100'001, 32 * kPageSize, 9, kMiB + 1, 5000};
  for (std::size_t i = 0; i < 2 * sizes.size(); ++i) {
    const std::size_t size = sizes[i % sizes.size()];
    Blob blob = sample_blob(i, size);
    if (i % 2 == 0) blob.bytes = flatten_into(MutableBuffer::for_transfer(size), {blob.bytes});
    rig.store->put(
        sample_key(i), blob, [](const auto&) {}, Sequel::kMoreSoon);
  }
  rig.world.run_for(1s);
  ASSERT_TRUE(rig.power_cycle().ok());
  for (std::size_t i = 0; i < 2 * sizes.size(); ++i)
    EXPECT_TRUE(rig.holds(i, sizes[i % sizes.size()])) << i;
}

TEST(BlobStore, RefusesBadBlobs) {
  Rig rig;
  EXPECT_EQ(rig.put(1, 0), Code::kInvalid);
  EXPECT_EQ(rig.put(1, kMaxBlobBytes + 1), Code::kLimit);
  EXPECT_EQ(rig.put(1, Blob{12345, sample_blob(1, 100).bytes}), Code::kCorrupt);
  ASSERT_EQ(rig.put(1, 100), Code::kOk);
  EXPECT_EQ(rig.put(1, sample_blob(2, 100)), Code::kInvalid);
  EXPECT_TRUE(rig.holds(1, 100));
}

TEST(BlobStore, WritesARepeatedBlobOnce) {
  Rig rig;
  rig.store->put(sample_key(1), sample_blob(1, 5000), [](const auto&) {});
  EXPECT_TRUE(rig.holds(1, 5000));
  EXPECT_EQ(rig.put(1, 5000), Code::kOk);
  EXPECT_EQ(rig.store->counters().bytes_written, 5000);
}

TEST(BlobStore, GathersBlobsUntilTheLastArrives) {
  Rig rig;
  int stored = 0;
  for (int i = 0; i < 10; ++i) {
    rig.store->put(
        sample_key(i), sample_blob(i, 5000), [&](const auto& result) { stored += result.ok(); },
        Sequel::kMoreSoon);
    rig.world.run_for(2ms);
  }
  EXPECT_EQ(stored, 0);
  ASSERT_EQ(rig.put(10, 5000), Code::kOk);
  EXPECT_EQ(stored, 10);
  EXPECT_EQ(*(*rig.disk.open("blobs.index", {}))->size(), kPageSize) << "one commit";
}

TEST(BlobStore, StoresABlobWhoseSequelNeverComes) {
  Rig rig;
  for (const std::size_t size : {std::size_t{100}, 2 * kMiB, 9 * kMiB}) {
    const auto put = [&](auto done) {
      rig.store->put(sample_key(size), sample_blob(size, size), done, Sequel::kMoreSoon);
    };
    ASSERT_TRUE(rig.world.await(put).ok());
    ASSERT_TRUE(rig.power_cycle().ok());
    EXPECT_TRUE(rig.holds(size, size));
  }
}

TEST(BlobStore, UsesTheBlankEndOfItsIndexAfterARestart) {
  Rig rig;
  for (int i = 0; i < 40; ++i) {
    ASSERT_EQ(rig.put(i, 100), Code::kOk);
    ASSERT_TRUE(rig.power_cycle().ok());
  }
  for (int i = 0; i < 40; ++i) EXPECT_TRUE(rig.holds(i, 100)) << i;
  EXPECT_LE(*(*rig.disk.open("blobs.index", {}))->size(), 80 * kPageSize);
}

TEST(BlobStore, BoundsItsQueue) {
  Rig rig;
  const Blob blob = sample_blob(1, kMaxBlobBytes);
  for (int i = 0; i < 8; ++i) rig.store->put(sample_key(i), blob, [](const auto&) {});
  EXPECT_EQ(rig.put(8, blob), Code::kBusy);
}

TEST(BlobStore, NeverServesADamagedBlobAndLetsItBeReplaced) {
  Rig rig;
  ASSERT_EQ(rig.put(1, 100), Code::kOk);
  rig.damage("blobs.data", 0);
  EXPECT_EQ(rig.get(1).code(), Code::kCorrupt);
  EXPECT_EQ(rig.store->presence(sample_key(1)), Presence::kDamaged);
  EXPECT_EQ(rig.put(1, 100), Code::kOk);
  EXPECT_TRUE(rig.holds(1, 100));

  rig.damage("blobs.data", 0);
  EXPECT_EQ(rig.put(1, 100), Code::kOk) << "damage that no read has found";
  EXPECT_TRUE(rig.holds(1, 100));
}

TEST(BlobStore, ChecksNeighboursTogetherAndBlamesOnlyTheDamagedOne) {
  Rig rig;
  for (int i = 0; i < 4; ++i) ASSERT_EQ(rig.put(i, 100), Code::kOk);
  rig.damage("blobs.data", 2);
  ASSERT_TRUE(rig.power_cycle().ok());
  rig.store->erase(sample_key(0));
  const std::vector keys{sample_key(0), sample_key(1), sample_key(2), sample_key(3)};
  const auto check = [&](auto done) { rig.store->check_unread(keys, [done] { done(Nothing{}); }); };
  ASSERT_TRUE(rig.world.await(check).ok());
  for (const BlobKey& key : keys) EXPECT_FALSE(rig.store->unread_at(key));
  EXPECT_EQ(rig.store->presence(keys[1]), Presence::kHeld);
  EXPECT_EQ(rig.store->presence(keys[2]), Presence::kDamaged);
  EXPECT_EQ(rig.store->presence(keys[3]), Presence::kHeld);
}

TEST(BlobStore, ADamagedIndexPageLosesOnlyItsOwnRecords) {
  Rig rig;
  for (int i = 0; i < 3; ++i) ASSERT_EQ(rig.put(i, 100), Code::kOk);
  rig.damage("blobs.index", 1);
  ASSERT_TRUE(rig.power_cycle().ok());
  EXPECT_TRUE(rig.holds(0, 100));
  EXPECT_EQ(rig.get(1).code(), Code::kNotFound);
  EXPECT_TRUE(rig.holds(2, 100));
}

TEST(BlobStore, ALostDeletionDoesNotHideTheBlobThatTookItsPlace) {
  Rig rig;
  ASSERT_EQ(rig.put(0, 100), Code::kOk);
  ASSERT_EQ(rig.put(1, 100), Code::kOk);
  rig.store->erase(sample_key(0));
  rig.world.run_for(20s);
  ASSERT_EQ(rig.put(2, 100), Code::kOk);
  rig.damage("blobs.index", 2);
  ASSERT_TRUE(rig.power_cycle().ok());
  EXPECT_EQ(rig.store->presence(sample_key(0)), Presence::kAbsent);
  EXPECT_TRUE(rig.holds(2, 100));
}

TEST(BlobStore, RefusesAnUnknownVersion) {
  Rig rig;
  ASSERT_EQ(rig.put(1, 100), Code::kOk);
  rig.edit("blobs.index", 0, [](std::span<std::byte> page) {
    page[8] = std::byte{9};
    const std::uint64_t checksum = checksum_of(page.subspan(8));
    std::memcpy(page.data(), &checksum, sizeof checksum);
  });
  EXPECT_THAT(rig.power_cycle().message, ::testing::HasSubstr("version 9"));
}

TEST(BlobStore, DiskUseIsBoundedAndEndsAtNothing) {
  Rig rig;
  constexpr int kLive = 10;
  constexpr int kTotal = 2000;
  for (int i = 0; i < kTotal + kLive; ++i) {
    if (i < kTotal) {
      ASSERT_EQ(rig.put(i, 10000 + i * 7919 % 20000), Code::kOk);
    }
    if (i >= kLive) rig.store->erase(sample_key(i - kLive));
    ASSERT_LT(rig.disk.bytes_stored(), 2 * kMiB);
  }
  rig.world.run_for(20s);
  EXPECT_EQ(rig.disk.bytes_stored(), 0);
  const std::uint64_t events = rig.world.timeline().events_run();
  rig.world.run_for(60s);
  EXPECT_EQ(rig.world.timeline().events_run(), events) << "an idle store sets no timers";
}

TEST(BlobStore, GivesBackGapsBetweenBlobs) {
  Rig rig;
  for (int i = 0; i < 100; ++i) ASSERT_EQ(rig.put(i, 16 * kPageSize), Code::kOk);
  for (int i = 0; i < 100; i += 2) rig.store->erase(sample_key(i));
  rig.world.run_for(20s);
  EXPECT_EQ(rig.disk.bytes_stored("blobs.data"), 50 * 16 * kPageSize);
  for (int i = 1; i < 100; i += 2) EXPECT_TRUE(rig.holds(i, 16 * kPageSize));
}

TEST(BlobStore, AFullDiskLeavesRoomForTheLogAndRecoversAfterDeletion) {
  Rig rig;
  rig.disk.set_capacity(32 * kMiB);
  ASSERT_TRUE(rig.power_cycle().ok());
  int count = 0;
  while (rig.put(count, kMiB) == Code::kOk) ++count;
  EXPECT_EQ(rig.put(count, kMiB), Code::kNoSpace);
  EXPECT_GE(count, 15);
  EXPECT_GE(*rig.disk.free_bytes(), 15 * kMiB);
  rig.store->erase(sample_key(3));
  rig.store->erase(sample_key(5));
  EXPECT_EQ(rig.put(count, 2 * kMiB), Code::kOk);
}

TEST(BlobStore, KeepsToItsLimit) {
  Rig rig;
  ASSERT_TRUE(rig.power_cycle(2 * kPageSize).ok());
  for (int i = 0; i < 2; ++i) rig.store->put(sample_key(i), sample_blob(i, 9), [](const auto&) {});
  EXPECT_EQ(rig.put(2, 9), Code::kNoSpace);
  EXPECT_EQ(rig.put(0, 9), Code::kOk);
  rig.store->erase(sample_key(0));
  EXPECT_EQ(rig.put(2, 9), Code::kOk);
}

TEST(BlobStore, AcknowledgesNothingAfterAFailedSyncAndStillReads) {
  Rig rig;
  ASSERT_EQ(rig.put(0, 100), Code::kOk);
  rig.disk.fail_next_sync();
  EXPECT_EQ(rig.put(1, 100), Code::kIo);
  EXPECT_EQ(rig.put(2, 100), Code::kIo);
  EXPECT_TRUE(rig.holds(0, 100));
}

TEST(BlobStore, ABlobFoundAfterAKillIsDurableBeforeItIsAcknowledged) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Rig rig(seed);
    rig.disk.stop_after(seed % 4, [] {});
    ASSERT_NE(rig.put(1, 100), Code::kOk);
    rig.process->crash();
    rig.disk.restart();
    ASSERT_TRUE(rig.start().ok());
    ASSERT_EQ(rig.put(1, 100), Code::kOk);
    ASSERT_TRUE(rig.power_cycle().ok());
    ASSERT_TRUE(rig.holds(1, 100)) << "seed " << seed;
  }
}

// Puts and erases at random, and stops the disk between any two of its changes.
class CrashTrial {
 public:
  explicit CrashTrial(std::uint64_t seed) : rig_(seed) {}

  void run_until_crash() {
    sim::Random& random = rig_.world.random();
    bool stopped = false;
    rig_.disk.stop_after(random.between(1, 400), [&] { stopped = true; });
    while (!stopped) {
      act(random.below(40));
      rig_.world.run_until([&] { return stopped; },
                           random.chance(0.02) ? Duration(9s) : random.between(Duration(0), 1ms));
    }
    rig_.process->crash();
    random.chance(0.7) ? rig_.disk.lose_power() : rig_.disk.restart();
    ASSERT_TRUE(rig_.start().ok());
  }

  void check() {
    for (const std::uint64_t number : saved_) ASSERT_TRUE(rig_.holds(number, size_of(number)));
    for (std::uint64_t number = 0; number < 40; ++number) {
      if (!erased_.contains(number)) {
        ASSERT_NE(rig_.get(number).code(), Code::kCorrupt) << "the index named a torn blob";
      }
    }
  }

 private:
  static std::size_t size_of(std::uint64_t number) { return 1 + number * 7919 % 20000; }

  void act(std::uint64_t number) {
    if (saved_.contains(number) && rig_.world.random().chance(0.7)) {
      saved_.erase(number);
      erased_.insert(number);
      return rig_.store->erase(sample_key(number));
    }
    rig_.store->put(sample_key(number), sample_blob(number, size_of(number)),
                    [this, number](const Result<Nothing>& stored) {
                      if (!stored.ok()) return;
                      saved_.insert(number);
                      erased_.erase(number);
                    });
  }

  Rig rig_;
  std::set<std::uint64_t> saved_;
  std::set<std::uint64_t> erased_;
};

TEST(BlobStore, KeepsEveryAcknowledgedBlobThroughRandomCrashes) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    CrashTrial trial(seed);
    for (int crash = 0; crash < 8; ++crash) {
      ASSERT_NO_FATAL_FAILURE(trial.run_until_crash());
      ASSERT_NO_FATAL_FAILURE(trial.check());
    }
  }
}

}  // namespace
}  // namespace tarn::storage
