// A node's folder. The file system and the simulator both provide it.
//
// Every call blocks and is safe from any thread: make them through Scheduler::offload, except while
// a node starts. Calls on different files wait for each other only as Traffic says. Faults are
// kNoSpace, kIo, and those named below.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.hpp"
#include "base/scheduler.hpp"
#include "base/status.hpp"

namespace tarn::storage {

// The offsets, sizes and addresses of reads and writes on a direct file are multiples of this. It
// is also the unit in which a power cut keeps or loses unsynced writes, in any combination.
inline constexpr std::size_t kPageSize = 4096;

constexpr std::uint64_t round_up_to_page(std::uint64_t bytes) {
  return (bytes + kPageSize - 1) / kPageSize * kPageSize;
}

// No change to a file is durable until sync() succeeds. Closing it does not sync it.
class File {
 public:
  virtual ~File() = default;

  virtual Result<std::uint64_t> size() = 0;

  // Fills `out`. Holes read as zeros. kCorrupt if the file ends first.
  virtual Status read(std::uint64_t offset, std::span<std::byte> out) = 0;
  // Writes all of `pieces`, end to end, extending the file if need be. After a fault, any part may
  // be written.
  virtual Status write_pieces(std::uint64_t offset, std::span<const Bytes> pieces) = 0;
  Status write(std::uint64_t offset, Bytes bytes) { return write_pieces(offset, {&bytes, 1}); }

  // Makes durable the contents and size left by every call that returned before this one began.
  // After a failed sync nobody can tell what is on the disk, so every later change to the Disk or
  // its files fails with kIo.
  virtual Status sync() = 0;

  // Reserves the range's space and extends the file to cover it, or, if the file system can't, does
  // nothing. Existing bytes are kept, and new ones are zeros.
  virtual Status allocate(std::uint64_t offset, std::uint64_t size) = 0;
  // Gives the range's space back, and keeps the file's size. The range then reads as zeros, or, if
  // the file system has no holes, is unchanged.
  virtual Status punch(std::uint64_t offset, std::uint64_t size) = 0;
  virtual Status truncate(std::uint64_t size) = 0;
};

// Bulk reads and writes may be slowed, so that urgent writes and their syncs don't queue behind
// them.
enum class Traffic : std::uint8_t { kOrdinary, kUrgent, kBulk };

struct OpenOptions {
  // Makes the file if it is missing. Its name is durable when open() returns.
  bool create = false;
  // Bypasses the page cache if the file system can. See kPageSize.
  bool direct = false;
  Traffic traffic = Traffic::kOrdinary;
};

// A disk that has not finished a call in this long counts as hung, until it does.
inline constexpr Duration kHungAfter = std::chrono::seconds(5);

// Names one folder, as opposed to its copies. No folder has either of these two.
enum class Origin : std::uint64_t { kUnknown, kElsewhere };

// The folder is flat, and each user keeps to names with its own prefix.
class Disk {
 public:
  virtual ~Disk() = default;

  // For messages.
  virtual std::string path() const = 0;

  // Tells the folder from its copies, and stays when it is renamed. It doesn't block.
  virtual Origin origin() const { return Origin::kUnknown; }
  // Whether there are files that start with `prefix`, and all are copies that nothing has written
  // since.
  virtual bool holds_only_copies(const std::string& /*prefix*/) const { return false; }

  // The names of the files that start with `prefix`, sorted.
  virtual Result<std::vector<std::string>> list(const std::string& prefix) = 0;

  // kNotFound if it is missing and is not to be created. A file may outlive its name and its Disk.
  virtual Result<std::shared_ptr<File>> open(const std::string& name, OpenOptions options) = 0;

  // Replaces `to` atomically, and durably. Sync the file first.
  virtual Status rename(const std::string& from, const std::string& to) = 0;
  // Durable on return. A missing file is not a fault.
  virtual Status remove(const std::string& name) = 0;

  // How many more bytes the file system will take.
  virtual Result<std::uint64_t> free_bytes() = 0;
  // How many more it will take from the log, out of space that was set aside for that.
  virtual std::uint64_t reserve_bytes() { return 0; }
  // Asks for this much more than the least to be set aside, when there is room. It doesn't block.
  virtual void widen_reserve(std::uint64_t /*bytes*/) {}

  // How long the oldest read, write or sync that is under way has taken so far. It doesn't block.
  virtual Duration longest_wait() const { return {}; }
};

}  // namespace tarn::storage
