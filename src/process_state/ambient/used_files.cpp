#include "process_state/ambient/used_files.hpp"

#include <dirent.h>
#include <glob.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>
#include <span>

#include "base/os/file.hpp"
#include "process_state/ambient/process.hpp"

namespace tarn::ambient {
namespace {

constexpr off_t kMostHashedBytes = off_t{4} << 20;

[[gnu::tls_model("initial-exec")]] constinit thread_local bool is_stamping = false;

std::uint64_t stamp_of_matches(const char* pattern) {
  glob_t found{};
  std::uint64_t stamp = 0;
  glob(pattern, 0, nullptr, &found);
  for (const std::string_view match : std::span(found.gl_pathv, found.gl_pathc))
    stamp = XXH3_64bits_withSeed(match.data(), match.size(), stamp);
  globfree(&found);
  return stamp;
}

std::uint64_t stamp_of_listing(const std::string& folder) {
  std::uint64_t stamp = 0;
  DIR* const listing = ::opendir(folder.c_str());
  if (listing == nullptr) return stamp;
  while (const dirent* entry = ::readdir(listing))
    stamp += XXH3_64bits(entry->d_name, std::strlen(entry->d_name));
  ::closedir(listing);
  return stamp;
}

std::uint64_t stamp_of_link(const std::string& path) {
  std::string target(PATH_MAX, '\0');
  const ssize_t size = ::readlink(path.c_str(), target.data(), target.size());
  return size > 0 ? XXH3_64bits(target.data(), size) : 0;
}

std::uint64_t read_stamp(const std::string& path) {
  if (path.ends_with(kListing)) return stamp_of_listing(path);
  struct stat facts {};
  if (::stat(path.c_str(), &facts) != 0) return stamp_of_matches(path.c_str());
  if (!S_ISREG(facts.st_mode)) return 1;
  if (facts.st_size > kMostHashedBytes) {
    const std::array<std::int64_t, 3> words{facts.st_size, facts.st_mtim.tv_sec,
                                            facts.st_mtim.tv_nsec};
    return XXH3_64bits(words.data(), sizeof words);
  }
  const Result<std::string> contents = os::read_tail(path, facts.st_size);
  return contents.ok() ? XXH3_64bits(contents->data(), contents->size()) : 1;
}

UsedFile stamped(std::string path) {
  is_stamping = true;
  const std::uint64_t stamp = read_stamp(path) + stamp_of_link(path);
  is_stamping = false;
  return {std::move(path), stamp};
}

// The kernel's are like clocks, and the worker's own are made anew by each run.
bool is_input(std::string_view path) {
  return path.starts_with('/') && !path.starts_with("/proc/") && !path.starts_with("/sys/") &&
         !path.starts_with("/dev/") && !is_in_workers_folder(path);
}

}  // namespace

const UsedFile* find_changed(const UsedFiles& first, const UsedFiles& again) {
  const auto changed = std::ranges::find_if(again, [&](const UsedFile& file) {
    const auto earlier = first.lower_bound({file.path});
    return earlier != first.end() && earlier->path == file.path && !first.contains(file);
  });
  return changed != again.end() ? &*changed : nullptr;
}

void FileLog::note(const char* path) {
  if (is_stamping || !is_input(path)) return;
  std::unique_lock lock(mutex_);
  if (recent_.contains(path)) return;
  lock.unlock();
  add({stamped(path)});
  lock.lock();
  recent_.emplace(path);  // Not before, or a shipped call's reply might leave without it.
}

void FileLog::look_again() {
  std::unique_lock lock(mutex_);
  const std::set<std::string> paths = std::exchange(recent_, {});
  lock.unlock();
  for (const std::string& path : paths) add({stamped(path)});
}

void FileLog::add(std::vector<UsedFile> files) {
  const std::lock_guard lock(mutex_);
  for (UsedFile& file : files) {
    if (const auto [place, is_new] = files_.insert(std::move(file)); is_new)
      order_.push_back(&*place);
  }
}

std::vector<UsedFile> FileLog::after(std::size_t known) const {
  const std::lock_guard lock(mutex_);
  std::vector<UsedFile> files;
  for (std::size_t k = known; k < order_.size(); ++k) files.push_back(*order_[k]);
  return files;
}

}  // namespace tarn::ambient
