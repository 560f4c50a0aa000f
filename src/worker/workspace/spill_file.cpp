#include "worker/workspace/spill_file.hpp"

#include <fcntl.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/buffer_pool.hpp"
#include "history/use.hpp"
#include "store/storage/checksum.hpp"

namespace tarn::workspace {
namespace {

// Writes that extend a file take turns, so it is extended ahead of them.
constexpr std::uint64_t kGrowthBytes = std::uint64_t{16} << 20;
// A twentieth of the disk, up to this much, is left for the node's log and saved blocks.
constexpr std::uint64_t kMostReservedBytes = std::uint64_t{4} << 30;
// Space is given back once it has lain unused for this long, in steps that hold no write up.
constexpr Duration kSpareFor = std::chrono::seconds(1);
constexpr std::uint64_t kMostPunchedBytes = std::uint64_t{1} << 30;
constexpr std::size_t kMostPunchedExtents = 256;
constexpr std::uint64_t kDiskPerBypassedByte = 3;
constexpr double kRememberedBytes = 64 << 20;  // For the disk's speed.

std::uint64_t reserved_bytes(const struct statfs& disk) {
  return std::min(disk.f_blocks * disk.f_frsize / 20, kMostReservedBytes);
}

Status no_space(std::string_view reason) {
  return fault(Code::kCannotSpill,
               "its unsaved writes fit neither a node's memory nor its disk, {}. It has written "
               "nothing. Write less in one loop or step, or give the nodes more disk or --memory",
               reason);
}

Status disk_is_full(std::string_view how) {
  Status status = no_space(how);
  status.reason = Reason::kDiskIsFull;
  return status;
}

std::string limit_of(std::uint64_t most_bytes) {
  return fmt::format("of which --disk allows {} MiB", most_bytes >> 20);
}

Status disk_fault(int error, std::string_view action) {
  if (error == ENOSPC || error == EDQUOT || error == EFBIG) return disk_is_full("which is full");
  return {Code::kCannotSpill, os::system_fault(error, action).message + ". It has written nothing"};
}

// Direct I/O takes only whole pages. The rest of the bytes go through a copy.
std::size_t size_in_place(Bytes bytes) {
  const bool is_aligned = reinterpret_cast<std::uintptr_t>(bytes.data()) % kPageBytes == 0;
  return is_aligned ? bytes.size() / kPageBytes * kPageBytes : 0;
}

}  // namespace

template <class Call>
int SpillFile::transfer(Call call, Extent extent, std::span<const Bytes> pieces) {
  const history::Waiting waiting(history::Use::kDisk);
  note_transfer(1, 0);
  int error = 0;
  for (std::uint64_t done = 0; done < extent.size && error == 0;) {
    absl::InlinedVector<iovec, 2> vectors;
    std::size_t to_skip = done;
    for (const Bytes piece : pieces) {
      const std::size_t skipped = std::min(to_skip, piece.size());
      to_skip -= skipped;
      if (skipped < piece.size())
        vectors.push_back({const_cast<std::byte*>(piece.data()) + skipped, piece.size() - skipped});
    }
    const ssize_t count = call(file_.get(), vectors.data(), static_cast<int>(vectors.size()),
                               static_cast<off_t>(extent.offset + done));
    if (count == 0) error = EIO;
    if (count < 0 && errno != EINTR) error = errno;
    done += std::max<ssize_t>(count, 0);
  }
  note_transfer(-1, extent.size);
  return error;
}

void SpillFile::note_transfer(int more_running, std::uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  const Time now = std::chrono::steady_clock::now();
  if (transfers_running_ > 0)
    busy_ns_ += std::chrono::duration<double, std::nano>(now - last_noted_).count();
  last_noted_ = now;
  transfers_running_ += more_running;
  bytes_moved_ += static_cast<double>(bytes);
  if (bytes_moved_ < kRememberedBytes) return;
  busy_ns_ /= 2;
  bytes_moved_ /= 2;
}

double SpillFile::ns_per_byte() {
  const std::lock_guard lock(mutex_);
  return bytes_moved_ == 0 || is_half_full_ ? 0 : busy_ns_ / bytes_moved_;
}

Result<SpillFile::Spilled> SpillFile::write(Bytes bytes) {
  ++writes_;
  const Result<Extent> extent = take(in_whole_pages(bytes.size()));
  if (!extent.ok()) return extent.status();
  const Spilled entry{*extent, bytes.size(), storage::checksum_of(bytes)};
  const std::size_t in_place = size_in_place(bytes);
  const auto rest = MutableBuffer::for_transfer(extent->size - in_place);
  std::fill(std::ranges::copy(bytes.subspan(in_place), rest.data()).out, rest.data() + rest.size(),
            std::byte{0});
  const int error = transfer(::pwritev, *extent, {{bytes.first(in_place), rest.bytes()}});
  if (error == 0) return entry;
  erase(entry);
  return write_fault(error, "put unsaved writes on a node's disk");
}

Status SpillFile::write_fault(int error, std::string_view action) const {
  if (on_refusal_ && (error == ENOSPC || error == EDQUOT)) on_refusal_();
  return disk_fault(error, action);
}

Status SpillFile::read(const Spilled& entry, std::span<std::byte> bytes) {
  const std::size_t in_place = size_in_place(bytes);
  const auto rest = MutableBuffer::for_transfer(entry.extent.size - in_place);
  if (const int error = transfer(::preadv, entry.extent, {{bytes.first(in_place), rest.bytes()}}))
    return disk_fault(error, "read unsaved writes back from a node's disk");
  std::copy_n(rest.data(), bytes.size() - in_place, bytes.data() + in_place);
  if (storage::checksum_of(bytes) == entry.checksum) return {};
  return fault(Code::kCannotSpill,
               "unsaved writes came back changed from {}. It has written nothing. Check that disk, "
               "and run it again",
               folder_.string());
}

void SpillFile::erase(const Spilled& entry) {
  const std::lock_guard lock(mutex_);
  space_.give(entry.extent);
  --entries_;
}

void SpillFile::heed(std::shared_ptr<SpillForecast> forecast) {
  const std::lock_guard lock(mutex_);
  forecast_ = std::move(forecast);
  bypassed_ = 0;
}

bool SpillFile::may_be_bypassed() {
  const std::lock_guard growing(growing_);
  const Result<std::uint64_t> room = check_free(0);
  if (!room.ok() || kDiskPerBypassedByte * (bypassed_ + kGrowthBytes) >= *room) return false;
  std::unique_lock lock(mutex_);
  const std::shared_ptr<SpillForecast> forecast = forecast_;
  lock.unlock();
  return !forecast || !forecast->may_object(*room);
}

void SpillFile::note_bypass(std::size_t bytes) { bypassed_ += in_whole_pages(bytes); }

void SpillFile::shrink() {
  const std::lock_guard growing(growing_);
  bool is_empty = false;
  {
    const std::lock_guard lock(mutex_);
    is_empty = entries_ == 0;
    if (is_empty) space_ = storage::FreeSpace();
  }
  if (!is_empty) return punch_spare_space();
  if (file_bytes_ > 0 && ::ftruncate(file_.get(), 0) == 0) {
    file_bytes_ = 0;
    holes_ = {};
  }
  is_half_full_ = false;
}

void SpillFile::punch_spare_space() {
  const Time now = std::chrono::steady_clock::now();
  if (now < last_punched_ + kSpareFor) return;
  last_punched_ = now;
  std::unique_lock lock(mutex_);
  const std::uint64_t bytes = least_spare_ < kGrowthBytes ? 0 : least_spare_;
  const std::vector<Extent> unused =
      space_.shed(std::min(bytes, kMostPunchedBytes), kMostPunchedExtents);
  least_spare_ = space_.spare_bytes();
  lock.unlock();
  for (const Extent& extent : unused) {
    if (::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                    static_cast<off_t>(extent.offset), static_cast<off_t>(extent.size)) == 0)
      holes_.add(extent);
  }
}

bool SpillFile::has_no_room() {
  const std::lock_guard growing(growing_);
  struct statfs disk {};
  if (::statfs(folder_.c_str(), &disk) < 0) return true;
  // The file never takes what is reserved, so if that has gone, something else is filling the disk.
  return disk.f_bavail * disk.f_frsize <
         reserved_bytes(disk) + (file_bytes_ == 0 ? kGrowthBytes : 0);
}

Result<Extent> SpillFile::take(std::uint64_t size) {
  const std::lock_guard growing(growing_);
  std::unique_lock lock(mutex_);
  const Extent extent = space_.take(size);
  ++entries_;
  least_spare_ = std::min(least_spare_, space_.spare_bytes());
  const std::shared_ptr<SpillForecast> forecast = forecast_;
  lock.unlock();
  Status status = file_ ? Status{} : open();
  if (status.ok() && extent.end() > file_bytes_) status = grow_to(extent.end(), forecast.get());
  const std::uint64_t holes = holes_.bytes();
  holes_.remove(extent);
  if (status.ok() && holes_.bytes() < holes) status = check_free(size).status();
  if (status.ok()) return extent;
  erase({extent});
  return status;
}

Status SpillFile::open() {
  std::string name = folder_ / "tarn-spill-XXXXXX";
  os::Descriptor file(::mkostemp(name.data(), O_CLOEXEC));
  // EINVAL means that the file system has no direct I/O, and the page cache will have to do.
  if (!file || ::unlink(name.c_str()) < 0 ||
      (::fcntl(file.get(), F_SETFL, O_DIRECT) < 0 && errno != EINVAL))
    return write_fault(errno, "make a file for unsaved writes in " + folder_.string());
  file_ = std::move(file);
  return {};
}

Status SpillFile::grow_to(std::uint64_t size, SpillForecast* forecast) {
  const history::Waiting waiting(history::Use::kDisk);
  if (most_bytes_ != 0 && size > most_bytes_) return no_space(limit_of(most_bytes_));
  size = std::max(size, file_bytes_ + kGrowthBytes);
  if (most_bytes_ != 0) size = std::min(size, most_bytes_);
  const Result<std::uint64_t> room = check_free(size - file_bytes_);
  if (!room.ok()) return room.status();
  if (Status status = consult(forecast, size, *room); !status.ok()) return status;
  while (::fallocate(file_.get(), 0, static_cast<off_t>(file_bytes_),
                     static_cast<off_t>(size - file_bytes_)) < 0 &&
         errno != EOPNOTSUPP) {
    if (errno != EINTR) return write_fault(errno, "extend a node's file of unsaved writes");
  }
  file_bytes_ = size;
  is_half_full_ = size > *room / 2;
  return {};
}

Result<std::uint64_t> SpillFile::check_free(std::uint64_t bytes) const {
  struct statfs disk {};
  if (::statfs(folder_.c_str(), &disk) < 0) return disk_fault(errno, "find a node's free space");
  const std::uint64_t free = disk.f_bavail * disk.f_frsize;
  if (free < reserved_bytes(disk) + bytes) return disk_is_full("which is nearly full");
  const std::uint64_t room = free - reserved_bytes(disk) + file_bytes_ - holes_.bytes();
  return most_bytes_ != 0 ? std::min(room, most_bytes_) : room;
}

Status SpillFile::consult(SpillForecast* forecast, std::uint64_t size, std::uint64_t room) const {
  const auto objection =
      forecast != nullptr ? forecast->objection(size + bypassed_, room) : std::nullopt;
  if (!objection) return {};
  if (room == most_bytes_)
    return no_space(fmt::format("{}. {}", limit_of(most_bytes_), objection->sizes));
  // Deleted arrays must not go for a loop that would not fit the empty disk.
  struct statfs disk {};
  const bool is_hopeless =
      ::statfs(folder_.c_str(), &disk) == 0 &&
      objection->needed_bytes > static_cast<double>(disk.f_blocks * disk.f_frsize);
  const std::string how = fmt::format("by far. {}", objection->sizes);
  return is_hopeless ? no_space(how) : disk_is_full(how);
}

}  // namespace tarn::workspace
