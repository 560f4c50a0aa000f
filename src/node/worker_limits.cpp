#include "node/worker_limits.hpp"

#include <sys/stat.h>
#include <sys/statvfs.h>

#include <fstream>
#include <map>
#include <thread>

#include "base/os/process.hpp"

namespace tarn::node {
namespace {

constexpr std::uint64_t kMiB = std::uint64_t{1} << 20;
// A worker fills its allowance with data. Its code, stacks and buffers come on top.
constexpr std::uint64_t kMemoryMarginBytes = 256 * kMiB;
// With one user nobody else is harmed, so this only keeps a runaway from taking the machine down.
constexpr std::uint64_t kTrustedMarginBytes = 1024 * kMiB;
// Unsaved writes may take all of --disk.
constexpr std::uint64_t kFileMarginBytes = 64 * kMiB;
// Half of what unsaved writes leave free, so that those are refused before this is reached.
constexpr std::uint64_t kMostReservedBytes = 2048 * kMiB;
constexpr std::uint64_t kReservedShare = 40;
constexpr std::uint64_t kHarmlessFiles = 100;
constexpr std::uint64_t kSpareThreads = 256;
constexpr std::uint64_t kBytesPerStatBlock = 512;

// Several of them may have the same shared or swapped pages, so whichever has most counts.
void read_status(const std::vector<pid_t>& family, WorkerUse& use) {
  std::uint64_t most_shared = 0;
  for (const pid_t process : family) {
    std::uint64_t shared = 0;
    std::ifstream status(fmt::format("/proc/{}/status", process));
    for (std::string line; std::getline(status, line);) {
      const std::string_view key = std::string_view(line).substr(0, line.find(':') + 1);
      const std::uint64_t value = std::strtoull(line.c_str() + key.size(), nullptr, 10);
      if (key == "RssShmem:" || key == "VmSwap:") shared += value << 10;
      if (process != family.front()) continue;
      if (key == "RssAnon:") use.memory_bytes += value << 10;
      if (key == "Threads:") use.threads = value;
    }
    most_shared = std::max(most_shared, shared);
  }
  use.memory_bytes += most_shared;
}

void count_files(const std::vector<pid_t>& family, const os::Path& scratch, WorkerUse& use) {
  std::map<ino_t, std::uint64_t> sizes;
  struct stat file {};
  std::error_code error;
  // The link to a file that has lost its name still shows where it was.
  for (const pid_t process : family) {
    std::filesystem::directory_iterator open(fmt::format("/proc/{}/fd", process), error);
    for (; open != end(open); open.increment(error)) {
      std::error_code closed;
      if (std::filesystem::read_symlink(*open, closed)
              .native()
              .starts_with(scratch.native() + '/') &&
          ::stat(open->path().c_str(), &file) == 0)
        sizes[file.st_ino] = file.st_blocks;
    }
  }
  std::filesystem::recursive_directory_iterator entry(
      scratch, std::filesystem::directory_options::skip_permission_denied, error);
  for (; entry != end(entry); entry.increment(error)) {
    if (::lstat(entry->path().c_str(), &file) != 0) continue;
    sizes[file.st_ino] = file.st_blocks;
    // Or the files in a folder that can be written but not listed would not count.
    if (S_ISDIR(file.st_mode) && (file.st_mode & S_IRUSR) == 0)
      ::chmod(entry->path().c_str(), file.st_mode | S_IRUSR);
  }
  use.files = sizes.size();
  for (const auto& [inode, size] : sizes) use.file_bytes += size * kBytesPerStatBlock;
}

}  // namespace

std::vector<pid_t> family_of(pid_t worker) {
  std::vector<pid_t> family{worker};
  for (std::size_t k = 0; k < family.size(); ++k) {
    std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", family[k]));
    for (pid_t child = 0; children >> child;) family.push_back(child);
  }
  return family;
}

WorkerUse measure_worker(pid_t worker, const os::Path& scratch) {
  WorkerUse use;
  const std::vector<pid_t> family = family_of(worker);
  read_status(family, use);
  const os::Descendants interpreters = os::descendants_of(worker);
  use.memory_bytes += interpreters.bytes;
  use.threads += interpreters.threads;
  std::error_code error;
  const os::Path folder = std::filesystem::canonical(scratch, error);
  if (error) return use;
  count_files(family, folder, use);
  struct statvfs disk {};
  if (::statvfs(folder.c_str(), &disk) != 0) return use;
  use.disk_bytes = std::uint64_t{disk.f_blocks} * disk.f_frsize;
  use.free_bytes = std::uint64_t{disk.f_bavail} * disk.f_frsize;
  if (disk.f_files != 0) use.free_files = disk.f_favail;
  return use;
}

std::optional<std::string> excess_of(const WorkerUse& use, std::uint64_t& harmless_bytes,
                                     const WorkerOptions& options, bool trusted) {
  const std::uint64_t margin =
      trusted ? options.memory_bytes + kTrustedMarginBytes : kMemoryMarginBytes;
  if (options.memory_bytes != 0 && use.memory_bytes > options.memory_bytes + margin) {
    return fmt::format(
        "was killed for using more than {} MiB of memory, the node's --memory: it had {} MiB",
        options.memory_bytes / kMiB, use.memory_bytes / kMiB);
  }
  // Each thread of bodies may call a library that starts one for each core.
  static const std::uint64_t kCores = std::thread::hardware_concurrency();
  const std::uint64_t most_threads = kSpareThreads + options.threads * (kCores + 4);
  if (use.threads > most_threads)
    return fmt::format("was killed for having more than {} threads", most_threads);
  if (options.disk_bytes != 0 && use.file_bytes > options.disk_bytes + kFileMarginBytes) {
    return fmt::format(
        "was killed for keeping more than {} MiB of temporary files, the node's --disk",
        options.disk_bytes / kMiB);
  }
  if (use.free_files && use.files > std::max(*use.free_files, kHarmlessFiles)) {
    return fmt::format(
        "was killed for filling the node's disk with {} temporary files, when it can take only {} "
        "more",
        use.files, *use.free_files);
  }
  const bool is_nearly_full =
      use.free_bytes < std::min(use.disk_bytes / kReservedShare, kMostReservedBytes);
  harmless_bytes = is_nearly_full ? std::min(harmless_bytes, use.file_bytes) : use.file_bytes;
  if (use.file_bytes > harmless_bytes + kMiB) {
    return fmt::format("was killed for filling the node's disk with {} MiB of temporary files",
                       use.file_bytes / kMiB);
  }
  return std::nullopt;
}

}  // namespace tarn::node
