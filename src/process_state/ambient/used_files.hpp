// The node's files that bodies have used, so that a replay can tell whether it found the same.
#pragma once

#include <compare>
#include <cstdint>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/wire.hpp"

namespace tarn::ambient {

// After a folder's path, for the names of its entries.
inline constexpr const char* kListing = "/.";

struct UsedFile {
  std::string path;         // Or a pattern, as for glob.
  std::uint64_t stamp = 0;  // Of its contents or, if it is large, of its size and time.
  TARN_FIELDS(path, stamp)

  auto operator<=>(const UsedFile&) const = default;
};
using UsedFiles = std::set<UsedFile>;

// One that `again` found as no body of the `first` run did, or null.
const UsedFile* find_changed(const UsedFiles& first, const UsedFiles& again);

// One launch's, on one worker. Any thread may call it.
class FileLog {
 public:
  // From a body, or a thread that it started.
  void note(const char* path);
  // A file may have changed while it was being read. This may wait for the disk.
  void look_again();
  // What a call that was shipped to another worker may have used.
  void add(std::vector<UsedFile> files);
  // In the order in which they came, without the first few.
  std::vector<UsedFile> after(std::size_t known) const;

 private:
  mutable std::mutex mutex_;
  std::set<std::string> recent_;  // Used since the last look.
  UsedFiles files_;
  std::vector<const UsedFile*> order_;
};

}  // namespace tarn::ambient
