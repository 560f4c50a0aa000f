#include "store/storage/reserve.hpp"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>

namespace tarn::storage {
namespace {

constexpr std::uint64_t kBytes = std::uint64_t{8} << 20;  // Some 2,000 entries of the log.
constexpr std::uint64_t kStep = std::uint64_t{1} << 20;
constexpr std::uint64_t kPlenty = 7 * kBytes;                 // It leaves this much free.
constexpr std::uint64_t kOverhead = std::uint64_t{64} << 10;  // For the file system's own records.

}  // namespace

Reserve::Reserve(int folder)
    : file_(::openat(folder, kName, O_RDWR | O_CREAT | O_CLOEXEC, 0600)),
      size_(std::max<off_t>(::lseek(file_.get(), 0, SEEK_END), 0)),
      wanted_(std::max(size_, kBytes)) {
  refill();
}

bool Reserve::release(std::uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  const std::uint64_t left = size_ - std::min(size_, bytes + kOverhead);
  if (left == size_ || ::ftruncate(file_.get(), static_cast<off_t>(left)) != 0) return false;
  size_ = left;
  ::fsync(file_.get());  // A journalled file system reuses the space only after this.
  return true;
}

std::uint64_t Reserve::bytes() {
  const std::lock_guard lock(mutex_);
  return size_;
}

void Reserve::widen(std::uint64_t bytes) { wanted_ = kBytes + bytes / kStep * kStep; }

void Reserve::refill() {
  const std::lock_guard lock(mutex_);
  const std::uint64_t wanted = wanted_;
  if (size_ > 2 * wanted && ::ftruncate(file_.get(), static_cast<off_t>(wanted)) == 0)
    size_ = wanted;
  struct statvfs facts {};
  if (size_ >= wanted || ::fstatvfs(file_.get(), &facts) != 0) return;
  const std::uint64_t free = std::uint64_t{facts.f_bavail} * facts.f_frsize;
  if (free < kPlenty + kBytes) return;
  size_ = std::min(wanted, size_ + free - kPlenty);
  // If this fails, trying again would not help.
  ::fallocate(file_.get(), 0, 0, static_cast<off_t>(size_));
}

}  // namespace tarn::storage
