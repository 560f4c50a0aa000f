#include "files/drafts.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <mutex>
#include <set>

#include "caller/dynamic/array.hpp"
#include "files/labels/variable.hpp"

namespace tarn::files {
namespace {

namespace fs = std::filesystem;
using labels::fail;

struct Drafts {
  std::mutex mutex;  // Also held while one takes its destination's place.
  std::set<fs::path> paths;
};

// It is never destroyed, as a thread may want it while the process ends.
Drafts& drafts() {
  static auto& all = *new Drafts;
  return all;
}

void sync(const fs::path& path) {
  const int file = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const int error = file < 0 || ::fsync(file) != 0 ? errno : 0;
  if (file >= 0) ::close(file);
  if (error != 0) fail("cannot sync {}: {}", path.string(), std::strerror(error));
}

}  // namespace

Draft::Draft(const fs::path& destination) : destination_(destination), path_(destination) {
  path_ += ".partial-" + dynamic::unique_token();
  const std::lock_guard lock(drafts().mutex);
  drafts().paths.insert(path_);
}

Draft::~Draft() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
  const std::lock_guard lock(drafts().mutex);
  drafts().paths.erase(path_);
}

void Draft::publish(bool overwrite) const {
  if (fs::is_directory(path_))
    for (const auto& entry : fs::recursive_directory_iterator(path_)) sync(entry);
  sync(path_);
  const Draft old(destination_);  // One folder can't be renamed over another.
  const std::lock_guard lock(drafts().mutex);
  check_destination(destination_, overwrite);
  const bool replaces_folder = fs::is_directory(destination_);
  if (replaces_folder) fs::rename(destination_, old.path_);
  try {
    fs::rename(path_, destination_);
  } catch (const fs::filesystem_error&) {
    if (replaces_folder) fs::rename(old.path_, destination_);
    throw;
  }
  // The new name must last before the old contents go. A folder need not be readable.
  if (::access(destination_.parent_path().c_str(), R_OK) == 0) sync(destination_.parent_path());
}

void Draft::check_destination(const fs::path& path, bool overwrite) {
  if (!fs::is_directory(path.parent_path()))
    fail("there is no folder {}", path.parent_path().string());
  if (!fs::exists(path)) return;
  if (!overwrite) fail("it already exists. Choose another name, or ask to overwrite it");
  if (fs::is_directory(path) != (path.extension() == ".zarr") ||
      (fs::is_directory(path) && !fs::exists(path / ".zgroup") && !fs::exists(path / "zarr.json")))
    fail("what is there already is not of that format, so it is not overwritten");
}

void Draft::remove_all() {
  drafts().mutex.lock();
  std::error_code ignored;
  for (const fs::path& path : drafts().paths) fs::remove_all(path, ignored);
}

}  // namespace tarn::files
