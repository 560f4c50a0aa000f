#include "node/pinned_files.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <set>

#include "node/confinement.hpp"

namespace tarn::node {
namespace {

namespace fs = std::filesystem;

// Less than either is not worth running a loop's iterations again.
constexpr std::uint64_t kLeastBytes = std::uint64_t{1} << 20;
constexpr std::uint64_t kShareOfFree = 2;
constexpr std::size_t kFilesPerCall = 100;

std::uint64_t bytes_of(const struct stat& file) { return file.st_blocks * S_BLKSIZE; }

std::set<os::Path> folders_above(const std::vector<os::Path>& paths) {
  std::set<os::Path> hidden;
  for (const os::Path& path : paths) {
    std::error_code error;
    if (os::Path real = fs::canonical(path, error); !error) hidden.insert(std::move(real));
  }
  std::set<os::Path> folders;
  for (os::Path path : hidden) {
    while (path.has_relative_path()) folders.insert(path = path.parent_path());
  }
  std::erase_if(folders, [&](const os::Path& folder) {
    return std::ranges::any_of(hidden, [&](const os::Path& one) { return is_above(one, folder); });
  });
  return folders;
}

}  // namespace

PinnedFiles PinnedFiles::find(const WorkerOptions& options, bool trusted) {
  PinnedFiles pinned;
  for (const os::Path& folder : folders_above(options.hidden)) {
    if (!trusted && !is_open_to_workers(options.prefix, folder)) continue;
    std::error_code error;
    for (fs::directory_iterator entry(folder, error); entry != end(entry); entry.increment(error)) {
      std::error_code gone;
      struct stat file {};
      if (!entry->is_symlink(gone) && entry->is_regular_file(gone) &&
          ::lstat(entry->path().c_str(), &file) == 0)
        pinned.files_.push_back({entry->path(), file.st_dev, file.st_ino, bytes_of(file)});
    }
  }
  return pinned;
}

bool PinnedFiles::hold_needed_space() {
  const bool looks_at_all = ++calls_ * kFilesPerCall >= files_.size();
  if (looks_at_all) calls_ = 0;
  std::map<dev_t, std::uint64_t> held;
  for (File& known : files_) {
    if (!looks_at_all && known.bytes < kLeastBytes) continue;
    struct stat file {};
    if (::lstat(known.path.c_str(), &file) == 0 && file.st_ino == known.inode) {
      known.bytes = bytes_of(file);
    } else if (const std::uint64_t bytes = held[known.disk] += known.bytes; bytes >= kLeastBytes) {
      std::error_code error;
      const fs::space_info space = fs::space(known.path.parent_path(), error);
      if (!error && bytes >= space.available / kShareOfFree) return true;
    }
  }
  return false;
}

}  // namespace tarn::node
