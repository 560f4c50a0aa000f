#include "store/storage/posix_disk.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <climits>
#include <filesystem>
#include <mutex>
#include <system_error>
#include <utility>

#include "base/os/file.hpp"
#include "store/storage/checksum.hpp"
#include "store/storage/log_list.hpp"
#include "store/storage/reserve.hpp"
#include "store/storage/right_of_way.hpp"
#include "store/storage/stopwatch.hpp"
#include "store/storage/tenancy.hpp"

namespace tarn::storage {
namespace {

using os::Descriptor;

// Repeats a system call that a signal interrupts.
template <class Call>
auto uninterrupted(Call call) {
  auto result = call();
  while (result < 0 && errno == EINTR) result = call();
  return result;
}

Status system_fault(std::string_view action, const std::string& path, int error = errno) {
  Code code = Code::kIo;
  if (error == ENOSPC || error == EDQUOT || error == EFBIG) code = Code::kNoSpace;
  if (error == ENOENT) code = Code::kNotFound;
  return fault(code, "cannot {} {}: {}", action, path, std::generic_category().message(error));
}

Descriptor open_folder(const std::string& path) {
  return Descriptor(
      uninterrupted([&] { return ::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC); }));
}

// Linux drops the pages that it failed to write and reports that
// only once, so a later sync would succeed without them.
class Health {
 public:
  // Makes a system call that changes `path`, unless a sync has failed.
  template <class Call>
  Status change(std::string_view action, const std::string& path, Call call) const {
    if (sync_failed_) {
      return fault(Code::kIo,
                   "cannot {} {}: an earlier sync failed, so this node has stopped writing. Check "
                   "its disk, then restart it",
                   action, path);
    }
    return uninterrupted(call) < 0 ? system_fault(action, path) : Status{};
  }

  template <class Call>
  Status sync(const std::string& path, Tenancy& tenancy, Call call) {
    Status status = change("sync", path, call);
    if (status.ok()) status = tenancy.confirm(os::Path(path).filename());
    if (status.ok()) return status;
    sync_failed_ = true;
    return {Code::kIo, status.message};
  }

 private:
  std::atomic<bool> sync_failed_ = false;
};

// Bytes `from` to `to` of `pieces`, or as many of the first as one system call takes.
std::vector<iovec> vectors_for(std::span<const Bytes> pieces, std::size_t from, std::size_t to) {
  std::vector<iovec> vectors;
  std::size_t start = 0;
  for (const Bytes piece : pieces) {
    const std::size_t first = std::max(from, start);
    const std::size_t end = std::min(to, start + piece.size());
    if (first < end && vectors.size() < IOV_MAX)
      vectors.push_back({const_cast<std::byte*>(piece.data()) + (first - start), end - first});
    start += piece.size();
  }
  return vectors;
}

// What a folder and its files share.
struct Device {
  Device(int folder, const std::string& path, Descriptor lock)
      : reserve(folder), tenancy(path, std::move(lock)) {}

  Reserve reserve;
  Tenancy tenancy;
  Health health;
  RightOfWay right_of_way;
  Stopwatch stopwatch;
};

class PosixFile final : public File {
 public:
  PosixFile(Descriptor file, std::string path, Traffic traffic, std::shared_ptr<Device> device)
      : file_(std::move(file)),
        path_(std::move(path)),
        traffic_(traffic),
        device_(std::move(device)) {}

  Result<std::uint64_t> size() override {
    struct stat facts {};
    if (::fstat(file_.get(), &facts) < 0) return system_fault("measure", path_);
    return static_cast<std::uint64_t>(facts.st_size);
  }

  Status read(std::uint64_t offset, std::span<std::byte> out) override {
    if (traffic_ != Traffic::kBulk) return read_all(offset, out);
    return device_->right_of_way.in_slices(out.size(), [&](std::size_t from, std::size_t size) {
      return read_all(offset + from, out.subspan(from, size));
    });
  }

  Status write_pieces(std::uint64_t offset, std::span<const Bytes> pieces) override {
    std::size_t total = 0;
    for (const Bytes piece : pieces) total += piece.size();
    const auto write_slice = [&](std::size_t from, std::size_t size) {
      return write_range(offset, pieces, from, from + size);
    };
    if (traffic_ == Traffic::kBulk) return device_->right_of_way.in_slices(total, write_slice);
    if (traffic_ == Traffic::kUrgent) device_->right_of_way.begin_urgent();
    Status status = write_slice(0, total);
    if (traffic_ == Traffic::kUrgent && !status.ok()) device_->right_of_way.end_urgent();
    return status;
  }

  Status sync() override {
    // One at a time, since only one of two concurrent syncs would hear of a lost page.
    const std::lock_guard lock(syncing_);
    const Stopwatch::Lap lap(device_->stopwatch);
    Status status =
        device_->health.sync(path_, device_->tenancy, [&] { return ::fdatasync(file_.get()); });
    if (traffic_ == Traffic::kUrgent) device_->right_of_way.end_urgent();
    if (traffic_ == Traffic::kUrgent) device_->reserve.refill();
    return status;
  }

  Status allocate(std::uint64_t offset, std::uint64_t size) override {
    return fallocate("extend", 0, offset, size);
  }

  Status punch(std::uint64_t offset, std::uint64_t size) override {
    return fallocate("free part of", FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size);
  }

  Status truncate(std::uint64_t size) override {
    const Stopwatch::Lap lap(device_->stopwatch);
    return device_->health.change(
        "resize", path_, [&] { return ::ftruncate(file_.get(), static_cast<off_t>(size)); });
  }

 private:
  Status read_all(std::uint64_t offset, std::span<std::byte> out) {
    const Stopwatch::Lap lap(device_->stopwatch);
    while (!out.empty()) {
      const ssize_t count = uninterrupted(
          [&] { return ::pread(file_.get(), out.data(), out.size(), static_cast<off_t>(offset)); });
      if (count < 0) return system_fault("read", path_);
      if (count == 0) return fault(Code::kCorrupt, "{} ends before byte {}", path_, offset);
      out = out.subspan(count);
      offset += count;
    }
    return {};
  }

  Status write_range(std::uint64_t offset, std::span<const Bytes> pieces, std::size_t from,
                     std::size_t to) {
    const Stopwatch::Lap lap(device_->stopwatch);
    while (from < to) {
      const std::vector<iovec> vectors = vectors_for(pieces, from, to);
      ssize_t count = 0;
      int error = 0;
      Status status = device_->health.change("write", path_, [&] {
        count = ::pwritev(file_.get(), vectors.data(), static_cast<int>(vectors.size()),
                          static_cast<off_t>(offset + from));
        error = count < 0 ? errno : 0;
        return count;
      });
      device_->reserve.note_failure(error);
      if (status.code == Code::kNoSpace && traffic_ != Traffic::kBulk &&
          device_->reserve.release(to - from))
        continue;
      if (!status.ok()) return status;
      if (count == 0) return system_fault("write", path_, ENOSPC);
      from += count;
    }
    return {};
  }

  // Does nothing on a file system that lacks the mode.
  Status fallocate(std::string_view action, int mode, std::uint64_t offset, std::uint64_t size) {
    if (size == 0) return {};
    const Stopwatch::Lap lap(device_->stopwatch);
    return device_->health.change(action, path_, [&] {
      const int result =
          ::fallocate(file_.get(), mode, static_cast<off_t>(offset), static_cast<off_t>(size));
      return result < 0 && errno == EOPNOTSUPP ? 0 : result;
    });
  }

  Descriptor file_;
  std::string path_;
  Traffic traffic_;
  std::shared_ptr<Device> device_;
  std::mutex syncing_;
};

class PosixDisk final : public RealDisk {
 public:
  PosixDisk(Descriptor folder, Descriptor lock, std::string path)
      : folder_(std::move(folder)),
        lock_(lock.get()),
        path_(std::move(path)),
        device_(std::make_shared<Device>(folder_.get(), path_, std::move(lock))) {}
  ~PosixDisk() override { ::flock(lock_, LOCK_UN); }

  Status check_tenancy() override { return device_->tenancy.check(); }
  std::shared_ptr<Stopwatch> stopwatch() override { return {device_, &device_->stopwatch}; }

  std::string path() const override { return path_; }
  Origin origin() const override { return origin_; }
  bool holds_only_copies(const std::string& prefix) const override {
    return storage::holds_only_copies(path_, prefix);
  }

  Result<std::vector<std::string>> list(const std::string& prefix) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
         entry.increment(error)) {
      std::string name = entry->path().filename();
      if (name.starts_with(prefix) && name != Tenancy::kLockName && name != Reserve::kName)
        names.push_back(std::move(name));
    }
    if (error) return system_fault("list", path_, error.value());
    std::ranges::sort(names);
    return names;
  }

  Result<std::shared_ptr<File>> open(const std::string& name, OpenOptions options) override {
    const int flags = O_RDWR | O_CLOEXEC | (options.create ? O_CREAT : 0);
    Descriptor file(
        uninterrupted([&] { return ::openat(folder_.get(), name.c_str(), flags, 0600); }));
    if (!file) return system_fault("open", path_of(name));
    device_->tenancy.note(name, file);
    // EINVAL means that the file system has no direct I/O, and the page cache will have to do.
    if (options.direct && ::fcntl(file.get(), F_SETFL, O_DIRECT) < 0 && errno != EINVAL)
      return system_fault("open", path_of(name));
    if (options.create) {
      if (Status status = sync_names(); !status.ok()) return status;
    }
    return std::shared_ptr<File>(
        std::make_shared<PosixFile>(std::move(file), path_of(name), options.traffic, device_));
  }

  Status rename(const std::string& from, const std::string& to) override {
    Status status = device_->tenancy.rename(from, to, [&] {
      return device_->health.change("rename", path_of(from), [&] {
        return ::renameat(folder_.get(), from.c_str(), folder_.get(), to.c_str());
      });
    });
    return status.ok() ? sync_names() : status;
  }

  Status remove(const std::string& name) override {
    device_->tenancy.forget(name);
    Status status = device_->health.change(
        "remove", path_of(name), [&] { return ::unlinkat(folder_.get(), name.c_str(), 0); });
    return status.ok() || status.code == Code::kNotFound ? sync_names() : status;
  }

  Result<std::uint64_t> free_bytes() override {
    struct statvfs facts {};
    if (uninterrupted([&] { return ::fstatvfs(folder_.get(), &facts); }) < 0)
      return system_fault("find the free space in", path_);
    return device_->reserve.is_over_quota() ? 0 : std::uint64_t{facts.f_bavail} * facts.f_frsize;
  }

  std::uint64_t reserve_bytes() override { return device_->reserve.bytes(); }
  void widen_reserve(std::uint64_t bytes) override { device_->reserve.widen(bytes); }
  Duration longest_wait() const override { return device_->stopwatch.longest(); }

 private:
  std::string path_of(const std::string& name) const { return path_ + "/" + name; }

  Status sync_names() {
    const Stopwatch::Lap lap(device_->stopwatch);
    return device_->health.sync(path_, device_->tenancy, [&] { return ::fsync(folder_.get()); });
  }

  Descriptor folder_;
  int lock_;  // The device owns it, and may outlive this.
  std::string path_;
  Origin origin_ = origin_of(path_);
  std::shared_ptr<Device> device_;
};

// Versions up to 0.2.0 have no list of segments, and leave the lock file empty. So a backup of
// theirs that is copied over a store brings an empty one, and leaves the list.
bool has_older_lock(const os::Path& folder) {
  std::error_code error;
  return std::filesystem::file_size(folder / Tenancy::kLockName, error) == 0 &&
         std::filesystem::exists(folder / kLogListName, error);
}

// Makes `folder` and its missing parents, durably.
Status make_folder(const std::filesystem::path& folder) {
  if (::access(folder.c_str(), F_OK) == 0) return {};
  const std::filesystem::path parent = folder.has_parent_path() ? folder.parent_path() : ".";
  if (parent != folder) {
    if (Status status = make_folder(parent); !status.ok()) return status;
  }
  if (::mkdir(folder.c_str(), 0700) < 0 && errno != EEXIST) return system_fault("create", folder);
  const Descriptor above = open_folder(parent);
  if (!above || ::fsync(above.get()) < 0) return system_fault("sync", parent);
  return {};
}

}  // namespace

// It goes by the lock file, which changes at each sync, so that even a tool that copies only
// changed files replaces it. Inodes are used again at once, and a device's number may change at
// each boot.
Origin origin_of(const std::string& folder) {
  struct statx facts {};
  const os::Path lock = os::Path(folder) / Tenancy::kLockName;
  if (::statx(AT_FDCWD, lock.c_str(), 0, STATX_INO | STATX_BTIME, &facts) != 0)
    return Origin::kElsewhere;
  if ((facts.stx_mask & STATX_BTIME) == 0) facts.stx_btime = {};
  const std::array<std::uint64_t, 3> parts{
      facts.stx_ino, static_cast<std::uint64_t>(facts.stx_btime.tv_sec), facts.stx_btime.tv_nsec};
  return Origin{checksum_of(std::as_bytes(std::span(parts))) | 2U};
}

// A copy that keeps its times was last written before it was born.
bool holds_only_copies(const std::string& folder, const std::string& prefix) {
  const auto time_of = [](statx_timestamp time) { return std::pair(time.tv_sec, time.tv_nsec); };
  bool has_any = false;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error); entry != end(entry);
       entry.increment(error)) {
    if (!entry->path().filename().string().starts_with(prefix)) continue;
    struct statx facts {};
    if (::statx(AT_FDCWD, entry->path().c_str(), 0, STATX_MTIME | STATX_BTIME, &facts) != 0 ||
        (facts.stx_mask & STATX_BTIME) == 0 || time_of(facts.stx_mtime) >= time_of(facts.stx_btime))
      return false;
    has_any = true;
  }
  return has_any;
}

Result<std::unique_ptr<RealDisk>> open_posix_disk(const std::string& folder) {
  if (Status status = make_folder(folder); !status.ok()) return status;
  Descriptor opened = open_folder(folder);
  if (!opened) return system_fault("open", folder);
  const bool is_mixed = has_older_lock(folder);
  // NFS locks only files that are open for writing, so the folder itself will not do.
  Descriptor lock(uninterrupted([&] {
    return ::openat(opened.get(), Tenancy::kLockName, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  }));
  if (!lock) return system_fault("lock", folder);
  if (uninterrupted([&] { return ::flock(lock.get(), LOCK_EX | LOCK_NB); }) < 0) {
    if (errno != EWOULDBLOCK) return system_fault("lock", folder);
    return fault(Code::kBusy,
                 "cannot use {}: another node is running in it. Nothing changed; stop that node, "
                 "or give this one a folder of its own",
                 folder);
  }
  if (is_mixed) return mixed_folder(folder, Tenancy::kLockName);
  // A process that was killed may have made names that a power cut could still take away, and so
  // may whoever made the folder. Its parent need not be readable.
  const Descriptor parent = open_folder(folder + "/..");
  if (::fsync(opened.get()) < 0) return system_fault("sync", folder);
  if (parent) ::fsync(parent.get());
  return std::unique_ptr<RealDisk>(
      std::make_unique<PosixDisk>(std::move(opened), std::move(lock), folder));
}

}  // namespace tarn::storage
