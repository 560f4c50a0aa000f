#include "worker/library_files.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <fmt/format.h>

#include <string>
#include <vector>

#include "process_state/globals/objects.hpp"
#include "worker/diagnostics/output.hpp"

namespace tarn::worker {
namespace {

struct LibraryFile {
  std::string path;
  struct stat loaded {};
  int descriptor = -1;  // It gives no access, and only saves looking up the path.

  bool is_as_loaded(const struct stat& now) const {
    return now.st_ino == loaded.st_ino && now.st_ctim.tv_sec == loaded.st_ctim.tv_sec &&
           now.st_ctim.tv_nsec == loaded.st_ctim.tv_nsec;
  }
  // Removing a file changes its time too, so only its path can tell that it was overwritten.
  bool has_changed() const {
    struct stat now {};
    if (descriptor >= 0 && ::fstat(descriptor, &now) == 0 && is_as_loaded(now)) return false;
    return ::stat(path.c_str(), &now) == 0 && now.st_ino == loaded.st_ino && !is_as_loaded(now);
  }
};

std::vector<LibraryFile> find_library_files() {
  constexpr rlim_t kPlentyOfDescriptors = 4096;
  rlimit descriptors{};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  std::vector<LibraryFile> files;
  for (const globals::Object& object : globals::loaded_objects()) {
    LibraryFile file{std::string(object.path())};
    if (::stat(file.path.c_str(), &file.loaded) != 0) continue;
    if (descriptors.rlim_cur >= kPlentyOfDescriptors)
      file.descriptor = ::open(file.path.c_str(), O_PATH | O_CLOEXEC);
    files.push_back(std::move(file));
  }
  return files;
}

}  // namespace

void exit_if_libraries_changed() {
  static const auto& kFiles = *new auto(find_library_files());
  for (const LibraryFile& file : kFiles) {
    if (!file.has_changed()) continue;
    diagnostics::release_stderr();
    fmt::print(stderr, "{} has changed since it was loaded\n", file.path);
    std::_Exit(EXIT_FAILURE);
  }
}

}  // namespace tarn::worker
