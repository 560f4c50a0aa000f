#include "node/lent_proc.hpp"

#include <fcntl.h>

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "node/confinement.hpp"
#include "node/lent_files.hpp"

namespace tarn::node {
namespace {

constexpr std::array kFactsOfDescendants{"stat", "statm", "status", "task", "children"};

// 0 if the thread is gone.
pid_t id_in_status(pid_t thread, std::string_view key) {
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  pid_t id = 0;
  for (std::string line; std::getline(status, line);)
    if (line.starts_with(key) && absl::SimpleAtoi(line.substr(key.size()), &id)) break;
  return id;
}

bool may_see(pid_t thread, const os::Path& file) {
  pid_t subject = 0;
  if (!absl::SimpleAtoi(file.lexically_relative("/proc").begin()->native(), &subject)) return true;
  const pid_t process = id_in_status(thread, "Tgid:");
  if (subject == process) return true;
  if (std::ranges::count(kFactsOfDescendants, file.filename().native()) == 0) return false;
  while (subject != 0 && subject != process) subject = id_in_status(subject, "PPid:");
  return subject != 0;
}

// Here these links would lead to the node's own files.
std::string as_seen_by(pid_t thread, const std::string& path) {
  for (const std::string_view link : {"self", "thread-self", "net", "mounts"}) {
    const std::string start = fmt::format("/proc/{}", link);
    if (!(path + '/').starts_with(start + '/')) continue;
    const std::string own = fmt::format("/proc/{}", id_in_status(thread, "Tgid:"));
    const std::string rest = path.substr(start.size());
    if (link == "thread-self") return fmt::format("{}/task/{}{}", own, thread, rest);
    return link == "self" ? own + rest : fmt::format("{}/{}{}", own, link, rest);
  }
  return path;
}

}  // namespace

os::Descriptor open_in_proc(pid_t thread, int folder, const std::string& path, int flags) {
  const os::Descriptor held = hold_unopened(folder, as_seen_by(thread, path).c_str(), flags);
  const os::Path link = fmt::format("/proc/self/fd/{}", held.get());
  std::error_code error;
  const os::Path file = std::filesystem::read_symlink(link, error);
  if (error || !is_above("/proc", file) || !may_see(thread, file)) return {};
  auto opened = os::open(link, O_RDONLY | (flags & O_NONBLOCK));
  return opened.ok() ? std::move(*opened) : os::Descriptor();
}

}  // namespace tarn::node
