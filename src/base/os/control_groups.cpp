#include "base/os/control_groups.hpp"

#include <algorithm>
#include <fstream>
#include <vector>

namespace tarn::os {
namespace {

// Version 1 has a tree for each controller. Version 2 has one tree, whose controller has no name.
std::vector<Path> own_groups(const Path& root, const std::string& controller) {
  std::vector<Path> folders{root / "sys/fs/cgroup" / controller};
  std::ifstream lines(root / "proc/self/cgroup");
  for (std::string id, names, path; std::getline(lines, id, ':') &&
                                    std::getline(lines, names, ':') && std::getline(lines, path);) {
    if (fmt::format(",{},", names).find(fmt::format(",{},", controller)) == std::string::npos)
      continue;
    for (const Path& name : Path(path).relative_path()) folders.push_back(folders.back() / name);
  }
  return folders;
}

}  // namespace

std::optional<ProcessorQuota> processor_quota(const Path& root) {
  std::optional<ProcessorQuota> least;
  double quota = 0;
  double period = 0;
  const auto take = [&](const Path& group) {
    if (quota > 0 && period > 0 && (!least || quota / period < least->cores))
      least = {quota / period, group};
  };
  for (const Path& group : own_groups(root, ""))
    if (std::ifstream(group / "cpu.max") >> quota >> period) take(group);
  for (const Path& group : own_groups(root, "cpu")) {
    if (std::ifstream(group / "cpu.cfs_quota_us") >> quota &&
        std::ifstream(group / "cpu.cfs_period_us") >> period) {
      take(group);
    }
  }
  return least;
}

std::optional<std::uint64_t> memory_limit(const Path& root) {
  std::optional<std::uint64_t> least;
  // Version 1 writes "no limit" as the last page below 2^63.
  constexpr std::uint64_t kUnlimited = std::uint64_t{1} << 62;
  const auto take = [&](const Path& file) {
    if (std::uint64_t limit = 0; std::ifstream(file) >> limit && limit < kUnlimited)
      least = std::min(least.value_or(limit), limit);
  };
  for (const Path& group : own_groups(root, "")) take(group / "memory.max");
  for (const Path& group : own_groups(root, "memory")) take(group / "memory.limit_in_bytes");
  return least;
}

}  // namespace tarn::os
