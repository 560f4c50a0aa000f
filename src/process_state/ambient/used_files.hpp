// The node's files that bodies have used, so that the caller can tell whether a replay, or another
// machine, finds the same.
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

// A task must find just what its program would. A body may use a file that only the nodes have.
enum class UsedBy : std::uint8_t { kBody, kTask, kTaskInVain };

struct UsedFile {
  std::string path;         // Or a pattern, as for glob.
  std::uint64_t stamp = 0;  // Of its contents, or 0 if it has none that can be read.
  bool is_unread = false;   // It is large, and the stamp is only of its size and time.
  // Of a regular file's inode, size and times, which a shared file system gives alike everywhere.
  std::uint64_t identity = 0;
  UsedBy by = UsedBy::kBody;
  TARN_FIELDS(path, stamp, is_unread, identity, by)

  auto operator<=>(const UsedFile&) const = default;
};
using UsedFiles = std::set<UsedFile>;

// The file as this machine has it. A large one is read only if `whole`, and then once in a process.
UsedFile stamp_file(std::string path, bool whole = false);
// Whether these are known to have the same contents.
bool are_alike(const UsedFile& a, const UsedFile& b);
bool is_alike_here(const UsedFile& file);

// One that `again` found as no body of the `first` run did, or null. Tasks' don't count, as
// their program has seen nothing of their first run.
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
