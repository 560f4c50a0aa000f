// Where a worker puts the unsaved writes that its memory has no room for.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "base/buffer.hpp"
#include "base/os/file.hpp"
#include "base/scheduler.hpp"
#include "store/storage/free_space.hpp"
#include "worker/workspace/spill_forecast.hpp"

namespace tarn::workspace {

// The file has no name, so it goes when its process does. It bypasses the page cache, and is never
// synced. Any thread may call it. Its faults are all kCannotSpill.
class SpillFile {
 public:
  struct Spilled {
    Extent extent;
    std::size_t size = 0;
    std::uint64_t checksum = 0;
  };

  // The file is made when it is first needed. `most_bytes` is 0 for no limit. A write that the
  // file system refuses for lack of room calls `on_refusal` before it returns.
  SpillFile(os::Path folder, std::uint64_t most_bytes, std::function<void()> on_refusal = {})
      : folder_(std::move(folder)), most_bytes_(most_bytes), on_refusal_(std::move(on_refusal)) {}

  // Fails at the limit, or rather than take the last of the disk from its node.
  Result<Spilled> write(Bytes bytes);
  // `bytes` has the entry's size. Fails if they have changed.
  Status read(const Spilled& entry, std::span<std::byte> bytes);
  void erase(const Spilled& entry);
  // It grows only while the newest loop's forecast allows.
  void heed(std::shared_ptr<SpillForecast> forecast);
  // Blocks that are uploaded instead take three times the disk, so they may have only half of what
  // is free. Those of a loop that the forecast may refuse come here, so that it can tell.
  bool may_be_bypassed();
  void note_bypass(std::size_t bytes);
  // Gives back to the file system what it has not needed lately, or all if it holds nothing.
  void shrink();
  // Whether the disk is so full that the file could not begin, even if it gave back what it has.
  bool has_no_room();
  std::uint64_t writes() const { return writes_; }  // So far.
  // For how long the disk has lately been busy for each byte, or 0 if that must not decide:
  // before it has moved any, and once the file has half of its room.
  double ns_per_byte();

 private:
  // Makes a system call that moves an extent, and times it. Returns 0, or an error number.
  template <class Call>
  int transfer(Call call, Extent extent, std::span<const Bytes> pieces);
  void note_transfer(int more_running, std::uint64_t bytes);
  Status write_fault(int error, std::string_view action) const;
  Result<Extent> take(std::uint64_t size);
  // These need `growing_`.
  Status open();
  Status grow_to(std::uint64_t size, SpillForecast* forecast);
  // Fails unless the disk can spare `bytes`. Gives the most that the file may take.
  Result<std::uint64_t> check_free(std::uint64_t bytes) const;
  Status consult(SpillForecast* forecast, std::uint64_t size, std::uint64_t room) const;
  void punch_spare_space();

  const os::Path folder_;
  const std::uint64_t most_bytes_;
  const std::function<void()> on_refusal_;
  std::mutex growing_;  // Guards the next four, and is held during system calls.
  os::Descriptor file_;
  std::uint64_t file_bytes_ = 0;
  ExtentSet holes_;  // Within those bytes. They take no disk.
  Time last_punched_;
  std::atomic<std::uint64_t> bypassed_ = 0;  // In the newest loop.
  std::atomic<bool> is_half_full_ = false;
  std::atomic<std::uint64_t> writes_ = 0;
  std::mutex mutex_;
  storage::FreeSpace space_;
  std::shared_ptr<SpillForecast> forecast_;
  std::uint64_t entries_ = 0;
  std::uint64_t least_spare_ = 0;  // Since `last_punched_`.
  int transfers_running_ = 0;
  Time last_noted_;
  double busy_ns_ = 0;
  double bytes_moved_ = 0;
};

}  // namespace tarn::workspace
