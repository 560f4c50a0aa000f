#include "worker/workspace/spill_file.hpp"

#include <fcntl.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "store/storage/checksum.hpp"

namespace tarn::workspace {
namespace {

// Writes that extend a file take turns, so it is extended ahead of them.
constexpr std::uint64_t kGrowthBytes = std::uint64_t{16} << 20;
// A twentieth of the disk, up to this much, is left for the node's log and saved blocks.
constexpr std::uint64_t kMostReservedBytes = std::uint64_t{4} << 30;

Status no_space(std::string_view reason) {
  return fault(Code::kCannotSpill,
               "its unsaved writes fit neither a node's memory nor its disk, {}. It has written "
               "nothing. Write less in one loop or step, or give the nodes more disk or --memory",
               reason);
}

Status disk_fault(int error, std::string_view action) {
  if (error == ENOSPC || error == EDQUOT || error == EFBIG) return no_space("which is full");
  return {Code::kCannotSpill, os::system_fault(error, action).message + ". It has written nothing"};
}

// Direct I/O takes whole pages, which small blocks don't have.
BlockMemory pages_for(const BlockMemory& memory) {
  return memory.bytes().size() >= kPageBytes ? memory : BlockMemory(kPageBytes);
}

// Repeats pread or pwrite until it has done all. Returns 0, or an error number.
template <class Call>
int transfer(Call call, const os::Descriptor& file, std::byte* bytes, Extent extent) {
  for (std::uint64_t done = 0; done < extent.size;) {
    const ssize_t count = call(file.get(), bytes + done, extent.size - done,
                               static_cast<off_t>(extent.offset + done));
    if (count == 0) return EIO;
    if (count < 0 && errno != EINTR) return errno;
    done += std::max<ssize_t>(count, 0);
  }
  return 0;
}

}  // namespace

Result<SpillFile::Entry> SpillFile::write(const BlockMemory& memory) {
  const Bytes bytes = memory.bytes();
  const Result<Extent> extent = take(in_whole_pages(bytes.size()));
  if (!extent.ok()) return extent.status();
  const Entry entry{*extent, storage::checksum_of(bytes)};
  const BlockMemory pages = pages_for(memory);
  if (pages.data() != memory.data()) std::memcpy(pages.data(), bytes.data(), bytes.size());
  const int error = transfer(::pwrite, file_, pages.data(), *extent);
  if (error == 0) return entry;
  erase(entry);
  return disk_fault(error, "put unsaved writes on a node's disk");
}

Status SpillFile::read(const Entry& entry, const BlockMemory& memory) const {
  const BlockMemory pages = pages_for(memory);
  if (const int error = transfer(::pread, file_, pages.data(), entry.extent))
    return disk_fault(error, "read unsaved writes back from a node's disk");
  if (pages.data() != memory.data())
    std::memcpy(memory.data(), pages.data(), memory.bytes().size());
  if (storage::checksum_of(memory.bytes()) == entry.checksum) return {};
  return fault(Code::kCannotSpill,
               "unsaved writes came back changed from {}. It has written nothing. Check that disk, "
               "and run it again",
               folder_.string());
}

void SpillFile::erase(const Entry& entry) {
  const std::lock_guard lock(mutex_);
  space_.give(entry.extent);
  --entries_;
}

void SpillFile::shrink() {
  const std::lock_guard growing(growing_);
  {
    const std::lock_guard lock(mutex_);
    if (entries_ > 0) return;
  }
  if (file_bytes_ > 0 && ::ftruncate(file_.get(), 0) == 0) file_bytes_ = 0;
}

Result<Extent> SpillFile::take(std::uint64_t size) {
  const std::lock_guard growing(growing_);
  std::unique_lock lock(mutex_);
  const Extent extent = space_.take(size);
  ++entries_;
  lock.unlock();
  Status status = file_ ? Status{} : open();
  if (status.ok() && extent.end() > file_bytes_) status = grow_to(extent.end());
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
    return disk_fault(errno, "make a file for unsaved writes in " + folder_.string());
  file_ = std::move(file);
  return {};
}

Status SpillFile::grow_to(std::uint64_t size) {
  if (most_bytes_ != 0 && size > most_bytes_)
    return no_space(fmt::format("of which --disk allows {} MiB", most_bytes_ >> 20));
  size = std::max(size, file_bytes_ + kGrowthBytes);
  if (most_bytes_ != 0) size = std::min(size, most_bytes_);
  struct statfs disk {};
  if (::fstatfs(file_.get(), &disk) < 0) return disk_fault(errno, "find a node's free space");
  const std::uint64_t reserved = std::min(disk.f_blocks * disk.f_bsize / 20, kMostReservedBytes);
  if (disk.f_bavail * disk.f_bsize < reserved + size - file_bytes_)
    return no_space("which is nearly full");
  while (::fallocate(file_.get(), 0, static_cast<off_t>(file_bytes_),
                     static_cast<off_t>(size - file_bytes_)) < 0 &&
         errno != EOPNOTSUPP) {
    if (errno != EINTR) return disk_fault(errno, "extend a node's file of unsaved writes");
  }
  file_bytes_ = size;
  return {};
}

}  // namespace tarn::workspace
