// Lets a block's replicas stand in for the spill file, so that the block is written only once.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "store/client/client.hpp"

namespace tarn::workspace {

class Upload;

// A blob that its maker has made durable. Reading it fails if the name has other bytes.
struct StoredBlob {
  storage::BlobKey key;
  std::optional<std::uint64_t> checksum;  // Only a large layer's may lack it.
  TARN_FIELDS(key, checksum)
};

// A worker's way to the store for blocks that are not yet saved. Any thread may call it.
class Uploader {
 public:
  Uploader(Scheduler& loop, store::Client& store) : loop_(loop), store_(store) {}

  // Waits until no more than `window` bytes are on their way. False if none has arrived for a
  // while, so that a loop doesn't depend on replicas that only its save needs.
  bool wait_for_turn(std::size_t window);

 private:
  friend class Upload;

  Scheduler& loop_;
  store::Client& store_;
  std::mutex mutex_;
  std::condition_variable answered_;
  std::size_t bytes_held_ = 0;      // By uploads that are on their way, or have failed.
  std::size_t bytes_gathered_ = 0;  // Sent since the replicas were last told not to wait for more.
  Time last_progress_;
};

// One version of one block, as a blob. Nothing refers to it until its transaction commits, and the
// replicas delete it if that ends otherwise. Any thread may call it.
class Upload : public std::enable_shared_from_this<Upload> {
 public:
  // It is yet to be sent.
  Upload(Uploader& uploader, const storage::BlobKey& key) : uploader_(uploader), key_(key) {}
  // Somebody else has made it durable.
  Upload(Uploader& uploader, const StoredBlob& blob)
      : uploader_(uploader), key_(blob.key), checksum_(blob.checksum), is_sent_(true) {}
  Upload(const Upload&) = delete;
  ~Upload();

  Uploader& uploader() const { return uploader_; }
  const BlobId& id() const { return key_.id; }
  bool is_sent() const { return is_sent_; }
  // Empty unless any worker can now read it from the store.
  std::optional<StoredBlob> stored_as() const;

  // Once, before the rest are called. The bytes stay in memory unless and until they are durable.
  void send(Buffer encoded, std::size_t window);

  // These wait for the store, and are not for the loop's thread.
  bool is_durable();
  // kSnapshotLost if the replicas no longer have it. The step is then replayed.
  Result<Buffer> read();

 private:
  void on_answered(bool is_durable);

  Uploader& uploader_;
  const storage::BlobKey key_;
  std::optional<std::uint64_t> checksum_;
  std::atomic<bool> is_sent_ = false;
  // Under the uploader's mutex.
  Buffer undurable_;
  bool is_on_its_way_ = false;
};

// Whether the blocks that a body writes are saved as they are, or are written again by their step.
// It soon notices that they no longer are, and then has to make up for all that were not.
class WritingHabit {
 public:
  bool writes_last() const { return credit_ > 0; }
  void note_kept() {
    if (credit_ < kMostCredit) ++credit_;
  }
  void note_rewritten() { --credit_; }

 private:
  static constexpr std::int64_t kMostCredit = 64;
  std::atomic<std::int64_t> credit_ = 0;
};

}  // namespace tarn::workspace
