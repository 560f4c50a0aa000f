#include "store/storage/reserve.hpp"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <tuple>

namespace tarn::storage {
namespace {

constexpr std::uint64_t kBytes = std::uint64_t{8} << 20;  // Some 2,000 entries of the log.
constexpr std::uint64_t kStep = std::uint64_t{1} << 20;
constexpr std::uint64_t kLeftFree = 7 * kBytes;               // It leaves this much free.
constexpr std::uint64_t kOverhead = std::uint64_t{64} << 10;  // For the file system's own records.
// A probe takes this much of a quota for a moment, beyond a whole reserve.
constexpr std::uint64_t kProbed = 2 * kBytes;
constexpr auto kBetweenProbes = std::chrono::seconds(1);

bool is_for_room(int error_number) { return error_number == ENOSPC || error_number == EDQUOT; }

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
  if (size_ >= wanted || is_over_quota_) return;
  const std::uint64_t free = shown_free_bytes();
  if (free < kLeftFree + kBytes) return;
  const std::uint64_t size = std::min(wanted, size_ + free - kLeftFree);
  if (can_hold(size)) size_ = size;
}

void Reserve::note_failure(int error_number) {
  if (is_for_room(error_number) && shown_free_bytes() >= kLeftFree + kBytes) is_over_quota_ = true;
}

bool Reserve::is_over_quota() {
  if (!is_over_quota_) return false;
  const std::lock_guard lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  if (is_over_quota_ && now >= next_probe_) {
    next_probe_ = now + kBetweenProbes;
    if (can_hold(std::max(size_, wanted_.load()) + kProbed)) {
      is_over_quota_ = false;
      std::ignore = ::ftruncate(file_.get(), static_cast<off_t>(size_));
    }
  }
  return is_over_quota_;
}

std::uint64_t Reserve::shown_free_bytes() const {
  struct statvfs facts {};
  return ::fstatvfs(file_.get(), &facts) == 0 ? std::uint64_t{facts.f_bavail} * facts.f_frsize : 0;
}

// After any failure but a lack of room, trying again would not help.
bool Reserve::can_hold(std::uint64_t size) {
  const int error = ::fallocate(file_.get(), 0, 0, static_cast<off_t>(size)) == 0 ? 0 : errno;
  if (!is_for_room(error)) return true;
  std::ignore = ::ftruncate(file_.get(), static_cast<off_t>(size_));  // It may have got a part.
  note_failure(error);
  return false;
}

}  // namespace tarn::storage
