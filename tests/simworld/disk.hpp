// A node's folder in memory, which keeps no more than storage::Disk promises.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/scheduler.hpp"
#include "simworld/file_contents.hpp"
#include "simworld/random.hpp"
#include "store/storage/disk.hpp"

namespace tarn::sim {

// Made by World::add_disk. Crash the process that uses it before restart, lose_power, wipe and
// restore.
class Disk final : public storage::Disk {
 public:
  using Image = std::map<std::string, FileContents>;

  explicit Disk(Random& random) : random_(random) {}

  // Only the process died: unsynced writes can still be read, and are still unsynced.
  void restart();
  // Unsynced writes are kept or lost page by page.
  void lose_power();
  void wipe() { restore({}); }
  // A backup, as a power cut would leave the disk now. Restoring it rolls the disk back.
  Image image() const;
  void restore(const Image& image);
  // The same, but into new files, as `cp` does, where restore() acts beneath the file system.
  void restore_copy(const Image& image) {
    restore(image);
    origin_ = storage::Origin{++last_origin_};
  }
  // Brings back the very files that had this origin, which had been moved aside.
  void restore_original(const Image& image, storage::Origin origin) {
    restore(image);
    origin_ = origin;
  }

  // Damages a sector of a file whose name starts with `prefix`. Gives false if there is none.
  bool corrupt(const std::string& prefix = "");
  // Changes that would take bytes_stored() past this fail with kNoSpace.
  void set_capacity(std::uint64_t bytes) { capacity_ = bytes; }
  void unlimit_capacity() { capacity_ = kAmple; }
  // The next sync loses unsynced writes and fails, as do all later changes until a restart.
  void fail_next_sync() { sync_will_fail_ = true; }
  // Lets `changes` more changes through, then calls `stopped` and fails the rest until a restart.
  // This puts a crash in the middle of one piece of offloaded work.
  void stop_after(std::uint64_t changes, Task stopped);

  // What longest_wait() gives. Process::slow_down is what makes the calls wait.
  void report_wait(Duration wait) { wait_ = wait; }

  // Whether it was ever wiped, restored or damaged.
  bool has_lost_data() const { return has_lost_data_; }
  bool failed() const { return failed_; }
  // Holes are not counted.
  std::uint64_t bytes_stored(const std::string& prefix = "") const;

  std::string path() const override { return "/simulated"; }
  storage::Origin origin() const override { return origin_; }
  Result<std::vector<std::string>> list(const std::string& prefix) override;
  Result<std::shared_ptr<storage::File>> open(const std::string& name,
                                              storage::OpenOptions options) override;
  Status rename(const std::string& from, const std::string& to) override;
  Status remove(const std::string& name) override;
  Result<std::uint64_t> free_bytes() override;
  Duration longest_wait() const override { return wait_; }

 private:
  class File;
  static constexpr std::uint64_t kAmple = std::uint64_t{1} << 40U;

  Status begin_change();

  Random& random_;
  std::map<std::string, std::shared_ptr<FileContents>> files_;
  std::uint64_t last_origin_ = 2;
  storage::Origin origin_{last_origin_};
  std::uint64_t capacity_ = kAmple;
  Duration wait_{};
  bool sync_will_fail_ = false;
  bool failed_ = false;
  bool has_lost_data_ = false;
  std::uint64_t changes_left_ = 0;
  Task stopped_;
};

}  // namespace tarn::sim
