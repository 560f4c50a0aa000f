#include "store/storage/blob_store.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tarn::storage {
namespace {

constexpr int kConcurrentWrites = 2;
constexpr int kConcurrentReads = 3;
constexpr std::uint64_t kBytesPerWrite = std::uint64_t{4} << 20;

// While more blobs are on the way, a write and a commit wait for this much, or for this long.
constexpr std::uint64_t kGatheredForWrite = std::uint64_t{3} << 19;
constexpr std::uint64_t kGatheredForCommit = std::uint64_t{8} << 20;
constexpr Duration kLongestGathering = std::chrono::milliseconds(100);

// A write that has to extend the file is slow, and holds up all others.
constexpr std::uint64_t kLeastAhead = std::uint64_t{8} << 20;
constexpr std::uint64_t kMostAhead = std::uint64_t{64} << 20;

// A spill leaves up to 4 GiB free, and may take as much again between two measurements.
constexpr std::uint64_t kRoomForSpills = std::uint64_t{8} << 30;
// A loop that needs four times the room is refused early. Blobs can be to blame only if they take
// this many times the room.
constexpr std::uint64_t kBlobsPerRoom = 3;
constexpr Duration kShortFor = std::chrono::seconds(30);

constexpr std::uint64_t kMaxPutBytes = std::uint64_t{256} << 20;
constexpr std::size_t kMaxQueuedReads = 65536;
constexpr std::size_t kMaxWaiters = 64;

// Space is given back once it has lain unused for a whole period. Writes wait while it is, so that
// goes in small steps.
constexpr Duration kUpkeepPeriod = std::chrono::seconds(4);
constexpr Duration kShrinkPause = std::chrono::milliseconds(10);
constexpr std::uint64_t kBytesPerShrink = std::uint64_t{64} << 20;
constexpr std::size_t kExtentsPerShrink = 16;

Status not_here(const Disk& disk) {
  return fault(Code::kNotFound, "the blob is not in {}", disk.path());
}

Status too_busy(const Disk& disk) {
  return fault(Code::kBusy, "the disk that holds {} has too much queued", disk.path());
}

std::uint64_t footprint(const Blob& blob) { return round_up_to_page(blob.bytes.size()); }

}  // namespace

Status check_blob_size(std::size_t size) {
  if (size == 0) return fault(Code::kInvalid, "a blob can't be empty");
  if (size <= kMaxBlobBytes) return {};
  return fault(Code::kLimit, "a block of {} bytes is over the limit of {}. Use smaller blocks",
               size, kMaxBlobBytes);
}

BlobStore::BlobStore(Scheduler& scheduler, Disk& disk, std::optional<std::uint64_t> max_bytes,
                     Observer observer)
    : scheduler_(scheduler),
      disk_(disk),
      max_bytes_(max_bytes),
      observer_(observer ? std::move(observer) : [](const BlobKey&) {}),
      file_(disk),
      index_(disk) {}

Status BlobStore::open() {
  const auto records = index_.load();
  if (!records.ok()) return records.status();
  const auto size = file_.open();
  if (!size.ok()) return size.status();
  space_ = FreeSpace(*size);
  for (const IndexRecord& record : *records) {
    if (space_.claim(record.place.extent())) {
      insert(record);
      entries_.at(record.key).unread = true;
    } else {
      deletions_.push_back({record.key, {}});  // Its space went to a newer blob, or is gone.
    }
  }
  room_on_disk_ = file_.room_for_blobs();
  plan_upkeep();
  return {};
}

std::uint64_t BlobStore::capacity() {
  const Result<std::uint64_t> free = disk_.free_bytes();
  const std::uint64_t in_file = counters_.bytes_held + space_.spare_bytes();
  if (!free.ok()) return max_bytes_.value_or(0);
  return std::min(max_bytes_.value_or(UINT64_MAX), in_file + std::min(*free, UINT64_MAX - in_file));
}

BlobStore::Presence BlobStore::presence(const BlobKey& key) const {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return Presence::kAbsent;
  return entry->second.damaged ? Presence::kDamaged : Presence::kHeld;
}

std::uint64_t BlobStore::size_of(const BlobKey& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? 0 : entry->second.place.size;
}

std::map<BlobId, std::uint64_t> BlobStore::arriving(GroupId group) const {
  std::map<BlobId, std::uint64_t> sizes;
  for (auto at = puts_.lower_bound({group}); at != puts_.end() && at->first.group == group; ++at)
    if (!entries_.contains(at->first)) sizes[at->first.id] = at->second.footprint;
  return sizes;
}

std::optional<Extent> BlobStore::unread_at(const BlobKey& key) const {
  const auto entry = entries_.find(key);
  if (entry == entries_.end() || !entry->second.unread) return std::nullopt;
  return entry->second.place.extent();
}

std::vector<BlobId> BlobStore::writing_in(GroupId group) const {
  std::vector<BlobId> ids;
  for (auto put = puts_.lower_bound({group, {}}); put != puts_.end() && put->first.group == group;
       ++put)
    ids.push_back(put->first.id);
  return ids;
}

std::optional<BlobKey> BlobStore::next(const std::optional<BlobKey>& key) const {
  const auto entry = key ? entries_.upper_bound(*key) : entries_.begin();
  return entry == entries_.end() ? std::nullopt : std::optional(entry->first);
}

void BlobStore::insert(const IndexRecord& record) {
  TARN_CHECK(entries_.emplace(record.key, Entry{record.place, next_serial_++}).second);
  counters_.bytes_held += record.place.extent().size;
  bytes_by_group_[record.key.group] += record.place.extent().size;
  ++counters_.blobs_held;
  observer_(record.key);
}

void BlobStore::discount(GroupId group, std::uint64_t bytes) {
  if ((bytes_by_group_[group] -= bytes) == 0) bytes_by_group_.erase(group);
}

void BlobStore::erase(const BlobKey& key) {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return;
  const Extent extent = entry->second.place.extent();
  entries_.erase(entry);
  space_.give(extent);
  counters_.bytes_held -= extent.size;
  discount(key.group, extent.size);
  --counters_.blobs_held;
  deletions_.push_back({key, {}});
  plan_upkeep();
  observer_(key);
}

// No deletion is recorded, as a crash might keep that alone. open() lets the newer record win.
void BlobStore::refile(const BlobKey& key, GroupId group) {
  const BlobKey heir{group, key.id};
  const auto found = entries_.find(key);
  if (found == entries_.end() || entries_.contains(heir) || puts_.contains(key) ||
      puts_.contains(heir))
    return;
  const Entry entry = found->second;
  entries_.erase(found);
  entries_.emplace(heir, entry);
  discount(key.group, entry.place.extent().size);
  bytes_by_group_[group] += entry.place.extent().size;
  deletions_.push_back({heir, entry.place});
  plan_upkeep();
  observer_(key);
  observer_(heir);
}

Status BlobStore::admit(const BlobKey& key, const Blob& blob) const {
  if (Status status = check_blob_size(blob.bytes.size()); !status.ok()) return status;
  const auto put = puts_.find(key);
  const auto entry = entries_.find(key);
  if ((put != puts_.end() && put->second.blob.checksum != blob.checksum) ||
      (entry != entries_.end() && entry->second.place.checksum != blob.checksum))
    return fault(Code::kInvalid, "{} holds other bytes under that blob ID", disk_.path());
  const bool full = put != puts_.end() ? put->second.waiters.size() >= kMaxWaiters
                                       : put_bytes_ + footprint(blob) > kMaxPutBytes;
  return full ? too_busy(disk_) : Status{};
}

void BlobStore::put(const BlobKey& key, Blob blob, Done<> done, Sequel sequel) {
  if (Status status = admit(key, blob); !status.ok())
    return scheduler_.post([status, done = std::move(done)] { done(status); });
  const std::uint64_t size = footprint(blob);
  const auto [put, is_new] = puts_.try_emplace(key, Put{std::move(blob), size, puts_made_++});
  put->second.waiters.push_back(std::move(done));
  if (is_new) {
    put_bytes_ += size;
    entries_.contains(key) ? verify_then_write(key) : enqueue_write(key);
  }
  if (sequel != Sequel::kMoreSoon) return stop_gathering();
  if (puts_made_ - 1 > gathering_from_) return;
  scheduler_.after(kLongestGathering, [this, first = gathering_from_] {
    if (gathering_from_ == first) stop_gathering();
  });
}

void BlobStore::stop_gathering() {
  gathering_from_ = puts_made_;
  advance();
}

// An entry alone is no proof: after a crash, that of a deleted blob may outlive its bytes.
void BlobStore::verify_then_write(const BlobKey& key) {
  enqueue_read({key, [this, key](const Result<Blob>& held) {
                  if (held.ok() && presence(key) == Presence::kHeld) return finish_put(key, {});
                  if (held.code() == Code::kBusy) return finish_put(key, held.status());
                  erase(key);
                  enqueue_write(key);
                }});
}

void BlobStore::enqueue_write(const BlobKey& key) {
  const std::uint64_t size = puts_.at(key).footprint;
  if (max_bytes_ && counters_.bytes_held + placed_bytes_ + size > *max_bytes_) {
    return scheduler_.post([this, key] {
      finish_put(key, fault(Code::kNoSpace, "{} is full: it has a limit of {} bytes", disk_.path(),
                            *max_bytes_));
    });
  }
  placed_bytes_ += size;
  to_write_.push_back(key);
  to_write_so_far_.add(puts_.at(key));
  advance();
}

void BlobStore::finish_put(const BlobKey& key, const Status& status) {
  const Put put = std::move(puts_.extract(key).mapped());
  put_bytes_ -= put.footprint;
  if (status.code == Code::kNoSpace) {
    ++counters_.refused_for_space;
    refused_until_ = scheduler_.now() + kShortFor;
    held_when_refusing_ = counters_.bytes_held;
  }
  for (const Done<>& done : put.waiters) status.ok() ? done(Nothing{}) : done(status);
}

bool BlobStore::is_due(const Gathered& gathered, std::uint64_t enough_bytes) const {
  return gathered.bytes >= enough_bytes ||
         (!gathered.numbers.empty() && *gathered.numbers.begin() < gathering_from_);
}

void BlobStore::advance() {
  if (!committing_ && (commit_due_ || is_due(to_commit_so_far_, kGatheredForCommit)))
    start_commit();
  if (shrink_due_ && !shrinking_ && writes_running_ == 0) start_shrink();
  if (shrink_due_ || shrinking_) return;
  while (writes_running_ < kConcurrentWrites && is_due(to_write_so_far_, kGatheredForWrite))
    start_write();
}

void BlobStore::start_write() {
  const auto batch = std::make_shared<std::vector<PlacedBlob>>();
  std::uint64_t bytes = 0;
  for (; bytes < kBytesPerWrite && !to_write_.empty(); to_write_.pop_front()) {
    const Put& put = puts_.at(to_write_.front());
    const Blob& blob = put.blob;
    to_write_so_far_.remove(put);
    const BlobPlace place{space_.take(footprint(blob)).offset, blob.checksum,
                          static_cast<std::uint32_t>(blob.bytes.size())};
    batch->push_back({to_write_.front(), place, blob.bytes});
    bytes += footprint(blob);
  }
  least_spare_ = std::min(least_spare_, space_.spare_bytes());
  const std::uint64_t step =
      std::clamp(round_up_to_page(space_.file_size() / 4), kLeastAhead, kMostAhead);
  const bool is_busy = bytes >= kGatheredForWrite && !short_of_space_;
  const Extent ahead = is_busy && space_.file_size() + step <= max_bytes_.value_or(UINT64_MAX)
                           ? space_.extend(step)
                           : Extent{};

  ++writes_running_;
  scheduler_.offload(
      [this, batch, ahead] {
        file_.prepare(ahead);
        file_.write(*batch);
      },
      [this, batch] {
        for (const PlacedBlob& blob : *batch) on_written(blob);
        --writes_running_;
        plan_upkeep();
        advance();
      });
}

void BlobStore::on_written(const PlacedBlob& blob) {
  if (blob.outcome.ok()) {
    puts_.at(blob.key).blob.bytes = {};
    to_commit_so_far_.add(puts_.at(blob.key));
    return to_commit_.push_back({blob.key, blob.place});
  }
  space_.give(blob.place.extent());
  if (blob.outcome.code == Code::kNoSpace && std::exchange(puts_.at(blob.key).may_retry, false)) {
    to_shed_ = space_.spare_bytes();
    shrink_due_ = short_of_space_ = true;
    to_write_so_far_.add(puts_.at(blob.key));
    return to_write_.push_back(blob.key);
  }
  placed_bytes_ -= blob.place.extent().size;
  finish_put(blob.key, blob.outcome);
}

// The data is synced before the index names it, so any record that survives a crash is true.
void BlobStore::start_commit() {
  struct Commit {
    std::vector<IndexRecord> added;
    std::vector<IndexRecord> records;
    bool replaces = false;
    Status status;
  };
  const auto commit = std::make_shared<Commit>();
  commit->added = std::exchange(to_commit_, {});
  to_commit_so_far_ = {};
  commit->records = std::exchange(deletions_, {});
  commit->replaces = index_.needs_replacing(entries_.size() + commit->added.size());
  if (commit->replaces) {
    commit->records.clear();
    commit->records.reserve(entries_.size() + commit->added.size());
    for (const auto& [key, entry] : entries_) commit->records.push_back({key, entry.place});
  }
  commit->records.insert(commit->records.end(), commit->added.begin(), commit->added.end());
  commit_due_ = false;
  committing_ = true;
  scheduler_.offload(
      [this, commit] {
        if (!commit->added.empty()) commit->status = file_.sync();
        if (!commit->status.ok()) return;
        commit->status = commit->replaces ? index_.replace_with(commit->records)
                                          : index_.append(commit->records);
      },
      [this, commit] { on_committed(commit->added, commit->status); });
}

void BlobStore::on_committed(const std::vector<IndexRecord>& added, const Status& status) {
  for (const IndexRecord& record : added) {
    placed_bytes_ -= record.place.extent().size;
    if (status.ok()) {
      counters_.bytes_written += record.place.size;
      insert(record);
    } else {
      space_.give(record.place.extent());
    }
    finish_put(record.key, status);
  }
  committing_ = false;
  plan_upkeep();
  advance();
}

void BlobStore::start_shrink() {
  std::vector<Extent> unused = space_.shed(std::min(to_shed_, kBytesPerShrink), kExtentsPerShrink);
  for (const Extent& extent : unused) to_shed_ -= extent.size;
  if (space_.spare_bytes() == 0) to_shed_ = 0;
  least_spare_ = std::min(least_spare_, space_.spare_bytes());
  shrink_due_ = false;
  shrinking_ = true;
  scheduler_.offload(
      [this, unused = std::move(unused), size = space_.file_size()] {
        const Status status = file_.shrink(unused, size);
        if (!status.ok()) spdlog::warn("the space of deleted blobs is kept: {}", status.message);
      },
      [this] {
        shrinking_ = false;
        shrink_due_ = short_of_space_ = short_of_space_ && to_shed_ > 0;
        if (to_shed_ > 0 && !shrink_due_) {
          scheduler_.after(kShrinkPause, [this] {
            shrink_due_ = to_shed_ > 0;
            advance();
          });
        }
        advance();
      });
}

void BlobStore::flush() {
  commit_due_ = commit_due_ || !deletions_.empty();
  to_shed_ = space_.spare_bytes();
  shrink_due_ = to_shed_ > 0;
  advance();
}

void BlobStore::measure_room(std::function<void(Room)> done) {
  const auto room = std::make_shared<Room>();
  const auto bytes = std::make_shared<std::optional<std::uint64_t>>();
  scheduler_.offload(
      [this, room, bytes] {
        *room = file_.room();
        *bytes = file_.room_for_blobs();
      },
      [this, room, bytes, done = std::move(done)] {
        room_on_disk_ = *bytes;
        if (room_on_disk_ && *room_on_disk_ < kRoomForSpills + counters_.bytes_held / kBlobsPerRoom)
          crowded_until_ = scheduler_.now() + kShortFor;
        if (*room != Room::kAmple) flush();
        done(*room);
      });
}

bool BlobStore::is_nearly_full() const {
  const std::uint64_t wanted = counters_.bytes_held / 7;
  return (max_bytes_ && counters_.bytes_held + wanted > *max_bytes_) ||
         (room_on_disk_ && *room_on_disk_ <= wanted &&
          space_.spare_bytes() <= wanted - *room_on_disk_);
}

Usage BlobStore::usage() const {
  Usage usage{bytes_by_group_};
  if (room_on_disk_)
    usage.room = *room_on_disk_ + std::min(space_.spare_bytes(), UINT64_MAX - *room_on_disk_);
  if (max_bytes_) {
    usage.room = std::min(usage.room.value_or(UINT64_MAX),
                          *max_bytes_ - std::min(*max_bytes_, counters_.bytes_held));
  }
  usage.margin = counters_.bytes_held / 8 + usage.room.value_or(0) / 8;
  return usage;
}

// No timer runs in a store that has nothing to tidy.
void BlobStore::plan_upkeep() {
  if (upkeep_planned_ || (space_.spare_bytes() == 0 && deletions_.empty())) return;
  upkeep_planned_ = true;
  least_spare_ = space_.spare_bytes();
  scheduler_.after(kUpkeepPeriod, [this] {
    upkeep_planned_ = false;
    commit_due_ = !deletions_.empty();
    to_shed_ = std::max(to_shed_, least_spare_);
    shrink_due_ = to_shed_ > 0;
    advance();
    plan_upkeep();
  });
}

void BlobStore::get(const BlobKey& key, Done<Blob> done) {
  const auto put = puts_.find(key);
  if (put == puts_.end() || entries_.contains(key) || put->second.waiters.size() >= kMaxWaiters)
    return enqueue_read({key, std::move(done)});
  put->second.waiters.emplace_back(
      [this, key, done = std::move(done)](const Result<Nothing>& /*stored*/) {
        enqueue_read({key, done});
      });
}

void BlobStore::enqueue_read(Read read) {
  if (to_read_.size() >= kMaxQueuedReads)
    return scheduler_.post([this, done = std::move(read.done)] { done(too_busy(disk_)); });
  to_read_.push_back(std::move(read));
  start_reads();
}

void BlobStore::check_unread(std::vector<BlobKey> keys, Task done) {
  to_check_.emplace_back(std::move(keys), std::move(done));
  start_reads();
}

void BlobStore::start_check(const std::vector<BlobKey>& keys, Task done) {
  struct Check {
    std::vector<std::pair<BlobKey, std::uint32_t>> blobs;  // With their serials.
    std::vector<BlobPlace> places;
    std::vector<Status> outcomes;
  };
  const auto check = std::make_shared<Check>();
  for (const BlobKey& key : keys) {
    if (!unread_at(key)) continue;
    const Entry& entry = entries_.at(key);
    check->blobs.emplace_back(key, entry.serial);
    check->places.push_back(entry.place);
  }
  if (check->blobs.empty()) return scheduler_.post(std::move(done));
  ++reads_running_;
  scheduler_.offload(
      [this, check] { check->outcomes = file_.check(check->places); },
      [this, check, done = std::move(done)] {
        --reads_running_;
        start_reads();
        for (std::size_t k = 0; k < check->blobs.size(); ++k) {
          const auto& [key, serial] = check->blobs[k];
          const Status& outcome = check->outcomes[k];
          static_cast<void>(judge_read(key, serial, outcome.ok() ? Result<Blob>(Blob{}) : outcome));
        }
        done();
      });
}

void BlobStore::start_reads() {
  for (; reads_running_ < kConcurrentReads && !to_check_.empty(); to_check_.pop_front())
    start_check(to_check_.front().first, std::move(to_check_.front().second));
  while (reads_running_ < kConcurrentReads && !to_read_.empty()) {
    Read read = std::move(to_read_.front());
    to_read_.pop_front();
    const auto entry = entries_.find(read.key);
    if (entry == entries_.end()) {
      scheduler_.post([this, done = std::move(read.done)] { done(not_here(disk_)); });
      continue;
    }
    const auto blob = std::make_shared<Result<Blob>>(Blob{});
    const BlobPlace place = entry->second.place;
    ++reads_running_;
    scheduler_.offload([this, blob, place] { *blob = file_.read(place); },
                       [this, blob, read = std::move(read), serial = entry->second.serial] {
                         --reads_running_;
                         start_reads();
                         read.done(judge_read(read.key, serial, std::move(*blob)));
                       });
  }
}

Result<Blob> BlobStore::judge_read(const BlobKey& key, std::uint32_t serial, Result<Blob> blob) {
  const auto entry = entries_.find(key);
  // The space of an erased blob may be reused under a read.
  if (entry == entries_.end() || entry->second.serial != serial)
    return blob.ok() ? std::move(blob) : not_here(disk_);
  entry->second.unread = false;
  if (std::exchange(entry->second.damaged, !blob.ok()) == blob.ok()) {
    if (!blob.ok()) {
      ++counters_.corrupt_found;
      spdlog::warn("{}. It will be copied from another replica", blob.status().message);
    }
    observer_(key);
  }
  if (blob.ok()) return blob;
  return Status{Code::kCorrupt, blob.status().message};
}

}  // namespace tarn::storage
