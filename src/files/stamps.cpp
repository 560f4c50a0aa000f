#include "files/stamps.hpp"

#include <sys/stat.h>
#include <xxhash.h>

#include <set>

namespace tarn::files {
namespace {

std::uint64_t stamp_of_contents(const Path& folder) {
  namespace fs = std::filesystem;
  std::error_code error;
  if (!fs::is_directory(folder, error)) return 0;
  std::uint64_t stamp = 0;
  std::set<Path> seen;
  for (Path above = fs::canonical(folder, error); seen.insert(above).second;)
    above = above.parent_path();
  fs::recursive_directory_iterator entry(folder, fs::directory_options::follow_directory_symlink,
                                         error);
  for (; entry != fs::recursive_directory_iterator(); entry.increment(error)) {
    // Links may lead in a circle.
    if (std::error_code dangles;
        entry->is_directory(dangles) && !seen.insert(fs::canonical(*entry, dangles)).second)
      entry.disable_recursion_pending();
    const std::string& name = entry->path().native();
    stamp += XXH3_64bits_withSeed(name.data(), name.size(), stamp_of(entry->path()));
  }
  if (error) fail("cannot list all the files in {}: {}", folder.string(), error.message());
  return stamp;
}

[[noreturn]] void report_change(const std::string& path) {
  fail("{}: it changed while it was being read", path);
}

}  // namespace

// A writer can put back the time of its write, but not that of the change.
std::uint64_t stamp_of(const Path& file) {
  struct stat status {};
  if (::stat(file.c_str(), &status) != 0) return 0;
  const std::array<std::int64_t, 6> facts{static_cast<std::int64_t>(status.st_ino),
                                          status.st_size,
                                          status.st_mtim.tv_sec,
                                          status.st_mtim.tv_nsec,
                                          status.st_ctim.tv_sec,
                                          status.st_ctim.tv_nsec};
  return XXH3_64bits(facts.data(), sizeof facts);
}

void Stamps::note(const Path& path) {
  if (!stamps_.contains(path)) stamps_[path] = {stamp_of(path), stamp_of_contents(path)};
}

void Stamps::merge(const Stamps& later) {
  for (const auto& [path, stamp] : later.stamps_)
    if (stamps_.try_emplace(path, stamp).first->second != stamp) report_change(path);
}

bool Stamps::has_paths_of(const Stamps& other) const {
  return std::ranges::all_of(other.stamps_,
                             [this](const auto& item) { return stamps_.contains(item.first); });
}

void Stamps::check() const {
  check_briefly();
  for (const auto& [path, stamp] : stamps_)
    if (stamp_of_contents(path) != stamp.contents) report_change(path);
}

void Stamps::check_briefly() const {
  for (const auto& [path, stamp] : stamps_)
    if (stamp_of(path) != stamp.own) report_change(path);
}

}  // namespace tarn::files
