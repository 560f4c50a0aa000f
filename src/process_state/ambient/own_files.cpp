#include "process_state/ambient/own_files.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <mutex>

#include "process_state/ambient/process.hpp"

namespace tarn::ambient {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostBytes = std::size_t{16} << 20;  // They travel with every loop.

std::mutex mutex;
OwnFiles& kept() {
  static auto& files = *new OwnFiles;  // Loops may outlive statics.
  return files;
}

// A spill file has a name for a moment.
bool is_workers(const fs::path& within) {
  return within.native().starts_with(kZoneFilePrefix) || within.native().starts_with("tarn-spill-");
}

Status cannot_keep(const fs::path& within, std::string_view why) {
  return fault(
      Code::kBodyFailed,
      "the body left $TMPDIR/{}, {}. Remove it before the loop ends, and keep such data in "
      "an array",
      within.native(), why);
}

}  // namespace

Result<OwnFiles> read_own_files() {
  const fs::path folder = temporary_folder();
  OwnFiles files;
  std::size_t bytes = 0;
  std::error_code error;
  fs::path within;
  for (fs::recursive_directory_iterator entry(folder, error); entry != end(entry);
       entry.increment(error)) {
    within = entry->path().lexically_relative(folder);
    if (is_workers(within)) continue;
    struct stat found {};
    if (lstat(entry->path().c_str(), &found) != 0 ||
        !(S_ISREG(found.st_mode) || S_ISDIR(found.st_mode)))
      return cannot_keep(within, "which is neither a file nor a folder");
    const auto size = static_cast<std::size_t>(S_ISREG(found.st_mode) ? found.st_size : 0);
    bytes += sizeof(OwnFile) + within.native().size() + size;
    if (bytes > kMostBytes)
      return cannot_keep(within, fmt::format("and its files take over {} MiB", kMostBytes >> 20));
    OwnFile& file =
        files.emplace_back(OwnFile{within.native(), found.st_mode, std::string(size, '\0')});
    if (size > 0 && !std::ifstream(entry->path(), std::ios::binary)
                         .read(file.contents.data(), static_cast<std::streamsize>(size)))
      return cannot_keep(within, "which can't be read");
  }
  if (error) return cannot_keep(within, "which can't be read");
  std::ranges::sort(files, {}, &OwnFile::path);
  return files;
}

Status write_own_files(const OwnFiles& files) {
  for (const OwnFile& file : files) {
    const std::string path = temporary_folder() + '/' + file.path;
    const bool is_written =
        S_ISDIR(file.mode)
            ? mkdir(path.c_str(), file.mode & ALLPERMS) == 0
            : (std::ofstream(path, std::ios::binary) << file.contents << std::flush).good();
    if (!is_written)
      return fault(Code::kCannotSpill, "a worker could not write a body's file to {}", path);
  }
  return {};
}

bool remove_own_files() {
  std::error_code error;
  std::error_code failure;
  for (fs::directory_iterator entry(temporary_folder(), error); entry != end(entry) && !failure;
       entry.increment(error)) {
    if (!is_workers(entry->path().filename())) fs::remove_all(entry->path(), failure);
  }
  return !failure;
}

bool is_disk_fault(int error) {
  return error == ENOSPC || error == EDQUOT || error == EFBIG || error == EIO || error == EROFS;
}

Status failed_disk(int error) {
  return fault(
      Code::kCannotSpill,
      "a node's disk failed its body's file: {}. It has written nothing. Keep that data in "
      "memory, or give the nodes more disk",
      std::generic_category().message(error));
}

void OwnFileUses::note_unique(const char* path) {
  const std::lock_guard lock(mutex_);
  unique_.emplace(path);
}

bool OwnFileUses::forget_unique(const char* path) {
  const std::lock_guard lock(mutex_);
  return unique_.erase(path) > 0;
}

void OwnFileUses::note_shared() {
  const std::lock_guard lock(mutex_);
  has_shared_ = true;
}

bool OwnFileUses::may_share() const {
  const std::lock_guard lock(mutex_);
  return has_shared_ || !unique_.empty();
}

OwnFiles kept_own_files() {
  const std::lock_guard lock(mutex);
  return kept();
}

void keep_own_files(OwnFiles files) {
  const std::lock_guard lock(mutex);
  kept() = std::move(files);
}

}  // namespace tarn::ambient
