// Chooses which blocks stay in memory in their encoded form, when there is no room for all.
#pragma once

#include <algorithm>
#include <list>
#include <optional>

#include "base/buffer.hpp"

namespace tarn::workspace {

// Loops scan their arrays, so the block that was read last is the one needed latest, and a cache
// of the most recent would never be hit. This keeps what it has. A blob that is merely read gets in
// only if there is room, and one that has just been written displaces the last to have been read.
//
// It has an *allotment* of memory that is kept through scans. Pages that would have to be spilled
// come first in that, as they would cross the disk twice. Its clock counts the bytes that have been
// brought into memory. One thread may use it at a time.
class KeptBlobs {
  struct Kept;

 public:
  // Each block has one, which must not move while it has a blob.
  using Place = std::optional<std::list<Kept>::iterator>;

  std::size_t bytes() const { return bytes_; }
  std::size_t allotment() const { return std::min(earned_bytes_, most_bytes_); }
  bool has_too_many() const { return bytes_ > limit(); }
  std::size_t unwritten_bytes = 0;
  void set_most_bytes(std::size_t bytes) { most_bytes_ = bytes; }
  std::uint64_t now() const { return now_; }
  void advance(std::size_t bytes) { now_ += bytes; }

  // A block is wanted which left memory at that time, or at 0 if it was never there. If it would
  // have stayed but for the allotment, that shrinks. Otherwise it grows.
  void note_miss(std::uint64_t left_at, std::size_t size);
  bool has_displaced(std::uint64_t left_at) const;

  enum class Origin : bool { kRead, kWritten };
  void offer(Place& place, const Buffer& blob, Origin origin);
  Buffer read(Place& place);  // Empty if it has none.
  void drop(Place& place);
  bool drop_one();  // False if there is none.

 private:
  struct Kept {
    Buffer blob;
    Place* place = nullptr;
    std::uint64_t used_at = 0;
    bool is_read = false;
  };

  std::size_t limit() const { return allotment() - std::min(allotment(), unwritten_bytes); }
  std::size_t used() const { return std::min(bytes_ + unwritten_bytes, allotment()); }
  Place* stale_one();

  std::list<Kept> read_, unread_;  // Least recently used first.
  std::size_t bytes_ = 0;
  std::size_t most_bytes_ = 0;
  std::size_t earned_bytes_ = SIZE_MAX;
  std::uint64_t now_ = 1;
};

}  // namespace tarn::workspace
