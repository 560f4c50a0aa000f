#include "process_state/ambient/used_files.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <glob.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>
#include <map>
#include <memory>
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

std::uint64_t stamp_of_words(auto... words) {
  const std::array all{static_cast<std::uint64_t>(words)...};
  return XXH3_64bits(all.data(), sizeof all);
}

std::uint64_t stamp_of_inode(const struct stat& facts) {
  return stamp_of_words(facts.st_ino, facts.st_size, facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec,
                        facts.st_ctim.tv_sec, facts.st_ctim.tv_nsec);
}

std::uint64_t stamp_of_contents(const std::string& path) {
  const Result<os::Descriptor> file = os::open(path, O_RDONLY);
  if (!file.ok()) return 0;
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> hash(XXH3_createState(),
                                                                      XXH3_freeState);
  XXH3_64bits_reset(hash.get());
  std::string part(std::size_t{64} << 10, '\0');
  while (const ssize_t size = TEMP_FAILURE_RETRY(::read(file->get(), part.data(), part.size()))) {
    if (size < 0) return 0;
    XXH3_64bits_update(hash.get(), part.data(), size);
  }
  return XXH3_64bits_digest(hash.get());
}

std::uint64_t kept_stamp_of_contents(const UsedFile& file) {
  static std::mutex mutex;
  static auto& by_identity = *new std::map<std::uint64_t, std::uint64_t>;
  const std::lock_guard lock(mutex);
  std::uint64_t& stamp = by_identity[file.identity];
  if (stamp == 0) stamp = stamp_of_contents(file.path);
  return stamp;
}

void read_stamp(UsedFile& file, bool whole) {
  struct stat facts {};
  if (file.path.ends_with(kListing)) {
    file.stamp = stamp_of_listing(file.path);
  } else if (::stat(file.path.c_str(), &facts) != 0) {
    file.stamp = stamp_of_matches(file.path.c_str());
  } else if (!S_ISREG(facts.st_mode)) {
    file.stamp = 1;
  } else {
    const bool is_large = facts.st_size > kMostHashedBytes;
    file.identity = stamp_of_inode(facts);
    file.is_unread = is_large && !whole;
    file.stamp = !is_large ? stamp_of_contents(file.path)
                 : whole
                     ? kept_stamp_of_contents(file)
                     : stamp_of_words(facts.st_size, facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec);
  }
}

// The kernel's are like clocks, and the worker's own are made anew by each run.
bool is_input(std::string_view path) {
  return path.starts_with('/') && !path.starts_with("/proc/") && !path.starts_with("/sys/") &&
         !path.starts_with("/dev/") && !is_in_workers_folder(path);
}

}  // namespace

UsedFile stamp_file(std::string path, bool whole) {
  UsedFile file{std::move(path)};
  is_stamping = true;
  read_stamp(file, whole);
  file.stamp += stamp_of_link(file.path);
  is_stamping = false;
  return file;
}

bool are_alike(const UsedFile& a, const UsedFile& b) {
  return (a.identity != 0 && a.identity == b.identity) ||
         (a.stamp == b.stamp && !a.is_unread && !b.is_unread);
}

bool is_alike_here(const UsedFile& file) {
  struct stat facts {};
  return (::stat(file.path.c_str(), &facts) == 0 && stamp_of_inode(facts) == file.identity) ||
         are_alike(file, stamp_file(file.path));
}

const UsedFile* find_changed(const UsedFiles& first, const UsedFiles& again) {
  const auto changed = std::ranges::find_if(again, [&](const UsedFile& file) {
    const auto earlier = first.lower_bound({file.path});
    const auto same = first.lower_bound({file.path, file.stamp});
    return file.by == UsedBy::kBody && earlier != first.end() && earlier->path == file.path &&
           (same == first.end() || same->path != file.path || same->stamp != file.stamp);
  });
  return changed != again.end() ? &*changed : nullptr;
}

void FileLog::note(const char* path) {
  if (is_stamping || !is_input(path)) return;
  std::unique_lock lock(mutex_);
  if (recent_.contains(path)) return;
  lock.unlock();
  add({stamp_file(path)});
  lock.lock();
  recent_.emplace(path);  // Not before, or a shipped call's reply might leave without it.
}

void FileLog::look_again() {
  std::unique_lock lock(mutex_);
  const std::set<std::string> paths = std::exchange(recent_, {});
  lock.unlock();
  for (const std::string& path : paths) add({stamp_file(path)});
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
