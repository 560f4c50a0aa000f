// Preloaded into a node, it holds the store's reads and writes to a rate. That is a double, in
// bytes a second, in the file that $BENCH_DISK_RATE names, and may change at any time.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdlib>
#include <mutex>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;

const std::atomic<double>* map_rate() {
  const char* path = std::getenv("BENCH_DISK_RATE");
  const int file = path == nullptr ? -1 : open(path, O_RDONLY | O_CLOEXEC);
  void* place = mmap(nullptr, sizeof(double), PROT_READ, MAP_SHARED, file, 0);
  if (place == MAP_FAILED) std::abort();
  close(file);
  return static_cast<const std::atomic<double>*>(place);
}

// Transfers take turns in pieces, so that a spell's end is soon felt.
ssize_t after_crossing(ssize_t bytes) {
  constexpr ssize_t kPiece = 256 << 10;
  static const std::atomic<double>* const kRate = map_rate();
  static std::mutex mutex;
  static Clock::time_point free_at;
  for (ssize_t left = bytes; left > 0; left -= kPiece) {
    const std::chrono::duration<double> takes(static_cast<double>(std::min(left, kPiece)) / *kRate);
    std::unique_lock lock(mutex);
    free_at = std::max(free_at, Clock::now()) + std::chrono::duration_cast<Clock::duration>(takes);
    const Clock::time_point until = free_at;
    lock.unlock();
    std::this_thread::sleep_until(until);
  }
  return bytes;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] ssize_t pread(int file, void* to, size_t size, off_t at) {
  return after_crossing(syscall(SYS_pread64, file, to, size, at));
}

extern "C" [[gnu::visibility("default")]] ssize_t pwritev(int file, const iovec* from, int count,
                                                          off_t at) {
  return after_crossing(syscall(SYS_pwritev, file, from, count, at, 0));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
