#include "store/storage/tenancy.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <optional>

namespace tarn::storage {

Tenancy::Tenancy(os::Path folder, os::Descriptor lock)
    : folder_(std::move(folder)), lock_(std::move(lock)) {
  note(kLockName, lock_);
  // An empty one is of an earlier version. This needs no room on the disk.
  if (::ftruncate(lock_.get(), sizeof stamp_) == 0) ::fsync(lock_.get());
  if (::pread(lock_.get(), &stamp_, sizeof stamp_, 0) < 0) stamp_ = 0;
  static_cast<void>(check_stamp(true));
}

void Tenancy::note(const std::string& name, const os::Descriptor& file) {
  struct stat facts {};
  if (::fstat(file.get(), &facts) < 0) return;
  const std::lock_guard lock(names_mutex_);
  names_.try_emplace(name, facts.st_dev, facts.st_ino);
}

void Tenancy::forget(const std::string& name) {
  const std::lock_guard lock(names_mutex_);
  names_.erase(name);
}

Status Tenancy::rename(const std::string& from, const std::string& to,
                       const std::function<Status()>& act) {
  std::unique_lock lock(names_mutex_);
  const auto moved = names_.extract(from);
  names_.erase(to);
  lock.unlock();
  Status status = act();
  lock.lock();
  if (moved) names_[status.ok() ? to : from] = moved.mapped();
  return status;
}

Status Tenancy::confirm(const std::string& name) {
  Status status = check_name(kLockName);
  if (status.ok()) status = check_name(name);
  return status.ok() ? check_stamp(true) : status;
}

Status Tenancy::check() {
  std::unique_lock lock(names_mutex_);
  const auto names = names_;
  lock.unlock();
  for (const auto& [name, file] : names) {
    if (Status status = check_name(name); !status.ok()) return status;
  }
  return check_stamp(false);
}

// A disk that fails in other ways says so when it is written.
Status Tenancy::check_name(const std::string& name) {
  const auto known = [&]() -> std::optional<FileId> {
    const std::lock_guard lock(names_mutex_);
    const auto found = names_.find(name);
    return found == names_.end() ? std::nullopt : std::optional(found->second);
  };
  const std::optional<FileId> own = known();
  struct stat facts {};
  const bool is_other = ::stat((folder_ / name).c_str(), &facts) == 0
                            ? own != FileId(facts.st_dev, facts.st_ino)
                            : errno == ENOENT || errno == ENOTDIR;
  return own && is_other && known() == own ? lost(name) : Status{};
}

Status Tenancy::check_stamp(bool renew) {
  const std::lock_guard lock(stamp_mutex_);
  std::uint64_t found = 0;
  if (::pread(lock_.get(), &found, sizeof found, 0) < 0) return {};
  if (found != stamp_) {
    return fault(Code::kNotFound,
                 "{} has changed while the node was running: it is damaged, or the store has been "
                 "replaced by a copy",
                 (folder_ / kLockName).string());
  }
  ++found;  // On a full disk the old one has to do.
  if (renew && ::pwrite(lock_.get(), &found, sizeof found, 0) == sizeof found) stamp_ = found;
  return {};
}

Status Tenancy::lost(const std::string& name) const {
  return fault(Code::kNotFound, "{} has been deleted, moved or replaced while the node was running",
               (folder_ / name).string());
}

}  // namespace tarn::storage
