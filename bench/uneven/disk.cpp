// Preloaded into a node, and perhaps its workers, it holds their reads and writes to a rate and
// counts them. They share one `Disk`, in the file that $BENCH_DISK_RATE names.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <string_view>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;

struct Disk {
  std::atomic<double> bytes_per_second;  // It may change at any time.
  std::atomic<Clock::time_point> free_at;
  std::array<std::atomic<std::int64_t>, 4> bytes;  // The node's reads and writes, then workers'.
};

Disk* map_disk() {
  const char* path = std::getenv("BENCH_DISK_RATE");
  const int file = path == nullptr ? -1 : open(path, O_RDWR | O_CLOEXEC);
  if (ftruncate(file, sizeof(Disk)) < 0) std::abort();
  void* place = mmap(nullptr, sizeof(Disk), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (place == MAP_FAILED) std::abort();
  close(file);
  return static_cast<Disk*>(place);
}

bool is_worker() { return std::string_view(program_invocation_short_name) != "tarn-node"; }

// Transfers take turns in pieces, so that a spell's end is soon felt.
template <class... Arguments>
ssize_t cross(bool writes, Arguments... arguments) {
  constexpr ssize_t kPiece = 256 << 10;
  Clock::time_point ready_at = Clock::now();
  const ssize_t bytes = syscall(arguments...);
  if (bytes <= 0) return bytes;
  static Disk& disk = *map_disk();
  disk.bytes[(is_worker() ? 2 : 0) + (writes ? 1 : 0)] += bytes;
  for (ssize_t left = bytes; left > 0; left -= kPiece) {
    const auto takes = std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(
        static_cast<double>(std::min(left, kPiece)) / disk.bytes_per_second));
    Clock::time_point free_at = disk.free_at;
    while (!disk.free_at.compare_exchange_weak(free_at, std::max(free_at, ready_at) + takes)) {
    }
    ready_at = std::max(free_at, ready_at) + takes;
    std::this_thread::sleep_until(ready_at);
  }
  return bytes;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] ssize_t pread(int file, void* to, size_t size, off_t at) {
  // A worker reads only /proc in this way.
  return is_worker() ? syscall(SYS_pread64, file, to, size, at)
                     : cross(false, SYS_pread64, file, to, size, at);
}

extern "C" [[gnu::visibility("default")]] ssize_t preadv(int file, const iovec* to, int count,
                                                         off_t at) {
  return cross(false, SYS_preadv, file, to, count, at, 0);
}

extern "C" [[gnu::visibility("default")]] ssize_t pwritev(int file, const iovec* from, int count,
                                                          off_t at) {
  return cross(true, SYS_pwritev, file, from, count, at, 0);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
