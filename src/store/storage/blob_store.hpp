// One node's blobs on its disk. docs/internals/storage.md gives the layout and the crash rules.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/scheduler.hpp"
#include "store/storage/blob_file.hpp"
#include "store/storage/blob_index.hpp"
#include "store/storage/usage.hpp"

namespace tarn::storage {

struct BlobCounters {
  std::uint64_t bytes_written = 0;
  std::uint64_t bytes_held = 0;  // In whole pages.
  std::uint64_t blobs_held = 0;
  std::uint64_t corrupt_found = 0;
  std::uint64_t refused_for_space = 0;
};

// kInvalid or kLimit unless a blob may have this size.
Status check_blob_size(std::size_t size);

// Used on the scheduler's loop, and must outlive the loop's last task. It keeps at most seven calls
// offloaded, so a pool with more threads than that always has one for the log. No Done runs before
// its call returns.
class BlobStore {
 public:
  enum class Presence : std::uint8_t { kAbsent, kHeld, kDamaged };

  // Told, on the spot, of each blob that is loaded or whose presence changes.
  using Observer = std::function<void(const BlobKey&)>;

  BlobStore(Scheduler& scheduler, Disk& disk, std::optional<std::uint64_t> max_bytes = {},
            Observer observer = {});

  // Blocks, and must succeed before any other call. Reads no blob.
  Status open();

  // Succeeds once the blob is durable. A copy that is here already is verified, and replaced if it
  // is damaged. Fails with kBusy (too much is queued), kNoSpace, kIo, kCorrupt (`blob` is not
  // intact), kInvalid (the key names other bytes) or as check_blob_size() does.
  // With kMoreSoon it may wait for a put with kNone, or for a tenth of a second.
  void put(const BlobKey& key, Blob blob, Done<> done, Sequel sequel = Sequel::kNone);

  // Gives verified bytes, after any put of them that is under way. Fails with kNotFound, kBusy, or
  // kCorrupt, which marks the blob as damaged. It is kept all the same, as a later read may work.
  void get(const BlobKey& key, Done<Blob> done);

  // Does what get() would to each, but reads them at once. They are neighbours on the disk, in its
  // order. Any that is no longer unread is left out.
  void check_unread(std::vector<BlobKey> keys, Task done);

  // Takes effect at once, and is durable within seconds. A put that is under way is not affected.
  void erase(const BlobKey& key);

  // Gives a blob another group's key, at once, unless it has that or is being put under either.
  // After a crash it may be found under its old key, or under the new one, but never under neither.
  void refile(const BlobKey& key, GroupId group);
  // Makes deletions durable and gives their space back now, and not within seconds.
  void flush();
  // If there is little, it also flushes. Only one measurement may be under way.
  void measure_room(std::function<void(Room)> done);
  // Whether blobs take over seven eighths of what they could, as of the last such measurement.
  bool is_nearly_full() const;
  Usage usage() const;  // As of that measurement too.
  // Whether it has lately refused a blob for space, and has not shrunk by an eighth since.
  bool has_just_refused() const {
    return scheduler_.now() < refused_until_ &&
           counters_.bytes_held >= held_when_refusing_ - held_when_refusing_ / 8;
  }
  // Whether it has lately measured so little room that a spill could fail.
  bool was_crowded_lately() const { return scheduler_.now() < crowded_until_; }

  // The most bytes that it could hold now, or 0 if that is not known. Blocks.
  std::uint64_t capacity();

  Presence presence(const BlobKey& key) const;
  std::uint64_t size_of(const BlobKey& key) const;  // 0 if it is absent.
  // The sizes of the group's blobs that are being put, and are absent so far.
  std::map<BlobId, std::uint64_t> arriving(GroupId group) const;
  // Where it lies, if it was found on the disk and has not been read since.
  std::optional<Extent> unread_at(const BlobKey& key) const;
  bool is_writing(const BlobKey& key) const { return puts_.contains(key); }
  std::vector<BlobId> writing_in(GroupId group) const;
  // The first held or damaged blob that is after `key`, or the first of all.
  std::optional<BlobKey> next(const std::optional<BlobKey>& key) const;
  const Disk& disk() const { return disk_; }
  const BlobCounters& counters() const { return counters_; }

 private:
  struct Entry {
    BlobPlace place;
    std::uint32_t serial = 0;  // Tells a read whether its blob was erased and put again meanwhile.
    bool damaged = false;
    bool unread = false;
  };
  struct Put {
    Blob blob;  // Its bytes are let go once they are written, so that the next blob can use them.
    std::uint64_t footprint = 0;
    std::uint64_t number = 0;  // In the order of arrival.
    std::vector<Done<>> waiters;
    bool may_retry = true;  // Once, after spare space has been given back.
  };
  // Of the puts in a queue.
  struct Gathered {
    std::uint64_t bytes = 0;
    absl::btree_set<std::uint64_t> numbers;

    void add(const Put& put) {
      bytes += put.footprint;
      numbers.insert(put.number);
    }
    void remove(const Put& put) {
      bytes -= put.footprint;
      numbers.erase(put.number);
    }
  };
  struct Read {
    BlobKey key;
    Done<Blob> done;
  };

  Status admit(const BlobKey& key, const Blob& blob) const;
  void verify_then_write(const BlobKey& key);
  void enqueue_write(const BlobKey& key);
  void finish_put(const BlobKey& key, const Status& status);
  void insert(const IndexRecord& record);
  void discount(GroupId group, std::uint64_t bytes);

  void stop_gathering();
  bool is_due(const Gathered& gathered, std::uint64_t enough_bytes) const;
  void advance();
  void start_write();
  void on_written(const PlacedBlob& blob);
  void start_commit();
  void on_committed(const std::vector<IndexRecord>& added, const Status& status);
  void start_shrink();
  void plan_upkeep();

  void enqueue_read(Read read);
  void start_reads();
  void start_check(const std::vector<BlobKey>& keys, Task done);
  Result<Blob> judge_read(const BlobKey& key, std::uint32_t serial, Result<Blob> blob);

  Scheduler& scheduler_;
  Disk& disk_;
  std::optional<std::uint64_t> max_bytes_;
  Observer observer_;
  BlobFile file_;
  BlobIndex index_;
  FreeSpace space_;
  BlobCounters counters_;
  std::map<GroupId, std::uint64_t> bytes_by_group_;
  std::optional<std::uint64_t> room_on_disk_;
  Time refused_until_{};
  std::uint64_t held_when_refusing_ = 0;
  Time crowded_until_{};

  absl::btree_map<BlobKey, Entry> entries_;
  std::uint32_t next_serial_ = 0;

  // A put waits in `to_write_`, is written, waits in `to_commit_`, and is synced and indexed.
  std::map<BlobKey, Put> puts_;
  std::uint64_t put_bytes_ = 0;
  std::uint64_t placed_bytes_ = 0;  // Of puts that have been promised room under `max_bytes_`.
  std::uint64_t puts_made_ = 0;
  std::uint64_t gathering_from_ = 0;  // Puts with lower numbers wait for no others.
  std::deque<BlobKey> to_write_;
  Gathered to_write_so_far_;
  int writes_running_ = 0;
  std::vector<IndexRecord> to_commit_;
  Gathered to_commit_so_far_;
  std::vector<IndexRecord> deletions_;  // And new keys. They go with the next commit.
  bool commit_due_ = false;
  bool committing_ = false;

  std::deque<Read> to_read_;
  std::deque<std::pair<std::vector<BlobKey>, Task>> to_check_;
  int reads_running_ = 0;

  bool upkeep_planned_ = false;
  std::uint64_t least_spare_ = 0;  // Since the last upkeep.
  std::uint64_t to_shed_ = 0;
  bool shrink_due_ = false;
  bool shrinking_ = false;
  bool short_of_space_ = false;  // Writes wait until all that is to be shed has been.
};

}  // namespace tarn::storage
