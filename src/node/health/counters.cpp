#include "node/health/counters.hpp"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/os/control_groups.hpp"
#include "store/storage/checksum.hpp"

namespace tarn::health {
namespace {

// Columns of /proc/stat.
constexpr std::array<std::size_t, 3> kNiceIdleAndWaiting{2, 4, 5};
constexpr std::size_t kStolen = 8;

// Calls `take` with the words of each line.
template <class Take>
void read_lines(const std::string& path, Take take) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);)
    take(std::vector<absl::string_view>(
        absl::StrSplit(line, absl::ByAnyChar(" :"), absl::SkipEmpty())));
}

std::uint64_t number_in(absl::string_view word) {
  std::uint64_t number = 0;
  return absl::SimpleAtoi(word, &number) ? number : 0;
}

// Calls `take` with the words of the kernel's account of each core that the calling thread may use.
template <class Take>
void read_own_cores(Take take) {
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof allowed, &allowed) != 0) return;
  read_lines("/proc/stat", [&](const auto& words) {
    if (words.size() > kStolen && absl::StartsWith(words[0], "cpu") && words[0] != "cpu" &&
        CPU_ISSET(number_in(words[0].substr(3)), &allowed))
      take(words);
  });
}

Duration clock_tick() { return Duration(std::chrono::seconds(1)) / ::sysconf(_SC_CLK_TCK); }

}  // namespace

std::vector<std::uint64_t> network_bytes() {
  constexpr std::size_t kReceived = 1;
  constexpr std::size_t kSent = 9;
  std::vector<std::uint64_t> totals;
  read_lines("/proc/net/dev", [&](const auto& words) {
    if (words.size() <= kSent || words[0] == "lo") return;
    totals.insert(totals.end(), {number_in(words[kReceived]), number_in(words[kSent])});
  });
  return totals;
}

double disk_bytes(pid_t process) {
  std::uint64_t total = 0;
  read_lines(fmt::format("/proc/{}/io", process), [&](const auto& words) {
    if (words.size() == 2 && (words[0] == "read_bytes" || words[0] == "write_bytes"))
      total += number_in(words[1]);
  });
  return static_cast<double>(total);
}

CoreWaits core_waits() {
  CoreWaits waits;
  std::error_code error;
  std::filesystem::directory_iterator thread("/proc/self/task", error);
  for (; !error && thread != std::filesystem::directory_iterator(); thread.increment(error)) {
    read_lines(thread->path() / "schedstat", [&](const auto& words) {
      const auto id = static_cast<pid_t>(number_in(thread->path().filename().string()));
      if (words.size() > 1) waits.queued[id] = Duration(number_in(words[1]));
    });
  }
  read_own_cores([&](const auto& words) {
    waits.stolen.push_back(static_cast<Duration::rep>(number_in(words[kStolen])) * clock_tick());
  });
  return waits;
}

// A host that is short of cores also holds up its own part of each transfer, which no count here
// shows. So what it takes from the usual core counts twice.
Duration delay_between(const CoreWaits& before, const CoreWaits& after) {
  Duration queued{};
  for (const auto& [thread, total] : after.queued) {
    const auto earlier = before.queued.find(thread);
    queued = std::max(queued, earlier == before.queued.end() ? total : total - earlier->second);
  }
  if (after.stolen.empty() || after.stolen.size() != before.stolen.size()) return queued;
  Duration most{};
  Duration all{};
  for (std::size_t core = 0; core < after.stolen.size(); ++core) {
    most = std::max(most, after.stolen[core] - before.stolen[core]);
    all += after.stolen[core] - before.stolen[core];
  }
  return queued + std::max(most, 2 * all / std::ssize(after.stolen));
}

std::uint64_t device_of(const std::filesystem::path& folder) {
  struct stat facts {};
  return ::stat(folder.c_str(), &facts) == 0 ? facts.st_dev : 0;
}

Cores own_cores() {
  std::string name;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> name;
  Cores cores;
  std::uint64_t ticks = 0;
  read_own_cores([&](const auto& words) {
    name += std::string(words[0]);
    ++cores.count;
    for (const std::size_t column : kNiceIdleAndWaiting) ticks += number_in(words[column]);
    cores.stolen_seconds +=
        std::chrono::duration<double>(number_in(words[kStolen]) * clock_tick()).count();
  });
  if (const auto quota = os::processor_quota()) {
    name += quota->group.string();
    cores.quota = quota->cores;
  }
  cores.pool = storage::checksum_of(std::as_bytes(std::span(name)));
  cores.idle_seconds = static_cast<double>(ticks) / static_cast<double>(::sysconf(_SC_CLK_TCK));
  return cores;
}

}  // namespace tarn::health
