#include "worker/library_files.hpp"

#include <sys/stat.h>

#include <fmt/format.h>

#include <map>
#include <string>

#include "process_state/globals/objects.hpp"
#include "worker/diagnostics/output.hpp"

namespace tarn::worker {

void exit_if_libraries_changed() {
  static const auto& kAsLoaded = *new auto([] {
    std::map<std::string, struct stat> files;
    for (const globals::Object& object : globals::loaded_objects()) {
      const std::string path(object.path());
      if (struct stat file{}; ::stat(path.c_str(), &file) == 0) files.emplace(path, file);
    }
    return files;
  }());
  for (const auto& [path, loaded] : kAsLoaded) {
    struct stat file {};
    if (::stat(path.c_str(), &file) != 0 || file.st_ino != loaded.st_ino ||
        (file.st_ctim.tv_sec == loaded.st_ctim.tv_sec &&
         file.st_ctim.tv_nsec == loaded.st_ctim.tv_nsec))
      continue;
    diagnostics::release_stderr();
    fmt::print(stderr, "{} has changed since it was loaded\n", path);
    std::_Exit(EXIT_FAILURE);
  }
}

}  // namespace tarn::worker
