#include "net/config/order.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "net/config/toml_file.hpp"

namespace tarn::config {

Order::Order(const os::Path& cluster_file, std::uint64_t cluster)
    : file_(os::absolute(cluster_file).parent_path() /
            fmt::format("order-to-found-{:016x}", cluster)) {}

Status Order::issue() const {
  return replace_file(
      file_, "This lets a new Tarn cluster start, once, and is then deleted. Keep no copy of it.\n",
      0644);
}

Status Order::use_for(std::uint64_t founding) const {
  const os::Path used = fmt::format("{}.used-for-{:016x}", file_.string(), founding);
  if (::rename(file_.c_str(), used.c_str()) != 0) {
    const int error = errno;
    if (::access(used.c_str(), F_OK) != 0)
      return os::system_fault(error, "use up " + file_.string());
  }
  const auto folder = os::open(file_.parent_path(), O_RDONLY);
  if (!folder.ok() || ::fsync(folder->get()) == 0) return folder.status();
  return os::system_fault(errno, "sync " + file_.parent_path().string());
}

void Order::discard() const {
  for (const os::Path& file : files()) ::unlink(file.c_str());
}

std::vector<os::Path> Order::files() const {
  std::vector<os::Path> found;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(file_.parent_path(), error); entry != end(entry);
       entry.increment(error)) {
    if (entry->path().stem() == file_.filename()) found.push_back(entry->path());
  }
  return found;
}

}  // namespace tarn::config
