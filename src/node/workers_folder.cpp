#include "node/workers_folder.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <vector>

#include "node/folder.hpp"

namespace tarn::node {
namespace {

std::optional<std::uint64_t> number_in(const std::string& name) {
  for (const std::string_view prefix : {kExecutablePrefix, kScratchPrefix, kPulsePrefix}) {
    std::uint64_t number = 0;
    if (name.starts_with(prefix) && absl::SimpleAtoi(name.substr(prefix.size()), &number))
      return number;
  }
  return std::nullopt;
}

std::vector<std::string> names_in(const os::Path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error); entry != end(entry);
       entry.increment(error))
    names.push_back(entry->path().filename());
  return names;
}

std::vector<std::string> names_in(const os::Descriptor& folder) {
  return names_in(fmt::format("/proc/self/fd/{}", folder.get()));
}

os::Descriptor enter(int folder, const char* name) {
  return os::Descriptor(::openat(folder, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
}

}  // namespace

bool is_workers_entry(const os::Path& entry) { return number_in(entry.filename()).has_value(); }

// It holds one descriptor and uses no long path, as a body may nest folders beyond both limits.
Status remove_tree(const os::Path& path) {
  const auto failure = [&] { return os::system_fault(errno, "delete " + path.string()); };
  os::Descriptor folder = enter(AT_FDCWD, (path.parent_path() / ".").c_str());
  if (!folder) return errno == ENOENT ? Status{} : failure();
  // For each folder that it has entered, the names that are still to go.
  std::vector<std::vector<std::string>> left{{path.filename()}};
  while (!left.front().empty()) {
    if (left.back().empty()) {
      left.pop_back();
      folder = enter(folder.get(), "..");
      if (!folder || ::unlinkat(folder.get(), left.back().back().c_str(), AT_REMOVEDIR) != 0)
        return failure();
      left.back().pop_back();
    } else if (const char* name = left.back().back().c_str();
               ::unlinkat(folder.get(), name, 0) == 0 || errno == ENOENT) {
      left.back().pop_back();
    } else {
      if (errno != EISDIR || ::fchmodat(folder.get(), name, S_IRWXU, 0) != 0) return failure();
      folder = enter(folder.get(), name);
      if (!folder) return failure();
      left.push_back(names_in(folder));
    }
  }
  return {};
}

std::uint64_t clear_workers_folder(const os::Path& folder) {
  std::uint64_t highest = 0;
  for (const std::string& name : names_in(folder)) {
    const auto number = number_in(name);
    const Status removed = number ? remove_tree(folder / name) : Status{};
    if (removed.ok()) continue;
    spdlog::warn("{}", removed.message);
    highest = std::max(highest, number.value_or(0));
  }
  return highest;
}

}  // namespace tarn::node
