#include "meter.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <map>
#include <random>
#include <thread>

#include "support/samples.hpp"

namespace tarn::testing {
namespace {

using namespace std::chrono_literals;

double field_of(const std::string& file, const std::string& name) {
  std::ifstream text(file);
  double value = 0;
  for (std::string word; text >> word;)
    if (word == name && text >> value) break;
  return value;
}

double own_bytes(pid_t process) {
  return 1024 * field_of(fmt::format("/proc/{}/status", process), "RssAnon:");
}

// Each node, with itself and its workers.
using Families = std::map<pid_t, std::vector<pid_t>>;

Families families_of(const std::vector<pid_t>& nodes) {
  Families families;
  for (const pid_t node : nodes) families[node] = {node};
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const auto process =
        static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10));
    if (process == 0) continue;
    const auto parent =
        families.find(static_cast<pid_t>(field_of(entry.path() / "status", "PPid:")));
    if (parent != families.end()) parent->second.push_back(process);
  }
  return families;
}

// A node's figures include those of its workers that have ended.
double device_bytes(const std::vector<pid_t>& nodes, const std::string& name) {
  double total = 0;
  for (const auto& [node, family] : families_of(nodes))
    for (const pid_t process : family) total += field_of(fmt::format("/proc/{}/io", process), name);
  return total;
}

double core_seconds(const std::vector<pid_t>& nodes) {
  constexpr int kFieldsBeforeTimes = 11;  // After the name. Those of ended children follow.
  double total = 0;
  for (const auto& [node, family] : families_of(nodes)) {
    for (const pid_t process : family) {
      std::ifstream text(fmt::format("/proc/{}/stat", process));
      std::string word;
      std::getline(text, word, ')');
      for (int k = 0; k < kFieldsBeforeTimes + 4 && text >> word; ++k)
        total += k < kFieldsBeforeTimes ? 0 : std::stod(word);
    }
  }
  return total / static_cast<double>(::sysconf(_SC_CLK_TCK));
}

// A spill file has no name, so files are found among those that are open.
double disk_bytes(const Families& families) {
  std::map<ino_t, double> sizes;
  for (const auto& [node, family] : families) {
    for (const pid_t process : family) {
      std::error_code gone;
      for (std::filesystem::directory_iterator file(fmt::format("/proc/{}/fd", process), gone), end;
           !gone && file != end; file.increment(gone)) {
        std::error_code closed;
        const std::string name = read_symlink(*file, closed).filename();
        struct stat facts {};
        if ((name == "blobs.data" || name.starts_with("tarn-spill")) &&
            ::stat(file->path().c_str(), &facts) == 0)
          sizes[facts.st_ino] = 512 * static_cast<double>(facts.st_blocks);
      }
    }
  }
  double total = 0;
  for (const auto& [file, bytes] : sizes) total += bytes;
  return total;
}

}  // namespace

Cost measure(const std::vector<pid_t>& nodes, const std::function<void()>& work) {
  Cost cost{.core_seconds = -core_seconds(nodes),
            .read_bytes = -device_bytes(nodes, "read_bytes:"),
            .written_bytes = -device_bytes(nodes, "write_bytes:")};
  std::jthread watcher([&](const std::stop_token& stop) {
    Families families;
    for (int turn = 0; !stop.stop_requested(); std::this_thread::sleep_for(20ms), ++turn) {
      if (turn % 16 == 0) {
        families = families_of(nodes);
        cost.peak_disk_bytes = std::max(cost.peak_disk_bytes, disk_bytes(families));
      }
      for (const auto& [node, family] : families) {
        double bytes = 0;
        for (const pid_t process : family) bytes += own_bytes(process);
        cost.peak_bytes = std::max(cost.peak_bytes, bytes);
        cost.node_peak_bytes = std::max(cost.node_peak_bytes, own_bytes(node));
      }
    }
  });
  const double seconds = milliseconds_of(work) / 1000;
  watcher = {};
  cost.seconds = seconds;
  cost.core_seconds += core_seconds(nodes);
  cost.read_bytes += device_bytes(nodes, "read_bytes:");
  cost.written_bytes += device_bytes(nodes, "write_bytes:");
  return cost;
}

DiskRates disk_rates(const std::filesystem::path& folder, std::size_t bytes) {
  constexpr std::size_t kThreads = 16;
  constexpr std::size_t kPiece = std::size_t{1} << 20;
  const std::filesystem::path path = folder / "rate";
  const int file = ::open(path.c_str(), O_RDWR | O_CREAT | O_DIRECT | O_CLOEXEC, 0600);
  std::filesystem::remove(path);
  if (file < 0 || ::posix_fallocate(file, 0, static_cast<off_t>(bytes)) != 0)
    throw std::runtime_error("cannot make a file for direct I/O");
  struct alignas(4096) Piece {
    std::array<std::uint64_t, kPiece / 8> words;
  };
  std::vector<Piece> pieces(kThreads);
  for (Piece& piece : pieces)
    std::ranges::generate(piece.words, std::mt19937_64(&piece - pieces.data()));
  const auto rate_of = [&](auto call) {
    std::atomic<std::size_t> next = 0;
    std::atomic<std::size_t> done = 0;
    const double milliseconds = milliseconds_of([&] {
      std::vector<std::jthread> threads;
      threads.reserve(kThreads);
      for (Piece& piece : pieces) {
        threads.emplace_back([&] {
          for (std::size_t offset = 0; (offset = next.fetch_add(kPiece)) < bytes;)
            done += std::max<ssize_t>(call(file, &piece, kPiece, static_cast<off_t>(offset)), 0);
        });
      }
    });
    return static_cast<double>(done) * 1000 / milliseconds;
  };
  const double write = rate_of(::pwrite);
  const DiskRates rates{rate_of(::pread), write};
  ::close(file);
  return rates;
}

}  // namespace tarn::testing
