// Tells whether the files that a Disk has open are still those that a restarted node would find.
#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "base/os/file.hpp"

namespace tarn::storage {

// An open file can be written and synced after its folder was deleted, or put back from a copy. Any
// thread may use this.
class Tenancy {
 public:
  // Whoever has the Disk holds an exclusive flock(2) on this file.
  static constexpr const char* kLockName = "disk.lock";

  // `lock` is that file, locked. A relative `folder` moves along with the working folder.
  Tenancy(os::Path folder, os::Descriptor lock);

  // The Disk tells of its own changes to names. It forgets a name before it takes it away.
  void note(const std::string& name, const os::Descriptor& file);
  void forget(const std::string& name);
  Status rename(const std::string& from, const std::string& to, const std::function<Status()>& act);

  // Call it after each sync of `name`. kNotFound means that what was synced may be lost.
  Status confirm(const std::string& name);
  // The same for every file, and it writes nothing.
  Status check();

 private:
  using FileId = std::pair<dev_t, ino_t>;

  Status check_name(const std::string& name);
  Status check_stamp(bool renew);
  Status lost(const std::string& name) const;

  const os::Path folder_;
  const os::Descriptor lock_;
  std::mutex names_mutex_;
  std::map<std::string, FileId> names_;
  // The lock file holds a number that changes at each sync, which shows a copy that is written over
  // the files in place.
  std::mutex stamp_mutex_;
  std::uint64_t stamp_ = 0;
};

}  // namespace tarn::storage
