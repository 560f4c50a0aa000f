// The permissions and times of a task's temporary files. Confinement can't let it set those of some
// files only, so the watcher keeps them, and shows them in place of the file system's.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <ctime>

#include "node/watcher/watcher.hpp"

namespace tarn::node::watcher {
namespace {

// They hold until the file is next written, as its number may then be another's.
struct Attributes {
  std::atomic<ino_t> file = 0;
  dev_t device = 0;
  timespec written{};
  mode_t mode = 0;
  std::array<timespec, 2> times{};  // Of the last read and write.
};

constexpr std::size_t kMostFiles = std::size_t{1} << 18;
constinit std::array<Attributes, kMostFiles> all{};
constinit std::atomic<std::size_t> count = 0;

// The file's place, or the free one that it would take.
Attributes& place_of(ino_t file) {
  std::size_t k = file % kMostFiles;
  while (all[k].file != file && all[k].file != 0) k = (k + 1) % kMostFiles;
  return all[k];
}

bool is_of(const Attributes& kept, const struct stat& facts) {
  return kept.file == facts.st_ino && kept.device == facts.st_dev &&
         kept.written.tv_sec == facts.st_mtim.tv_sec &&
         kept.written.tv_nsec == facts.st_mtim.tv_nsec;
}

template <class Change>
std::optional<long> change(int folder, const char* path, Change apply) {
  if (!is_temporary(folder, path) || count > kMostFiles / 2) return {};
  struct stat facts {};
  if (::syscall(SYS_newfstatat, folder, path, &facts, AT_EMPTY_PATH) != 0) return -errno;
  Attributes* kept = &place_of(facts.st_ino);
  for (ino_t was = 0; !kept->file.compare_exchange_strong(was, facts.st_ino); was = 0) {
    if (was == facts.st_ino) break;
    kept = &place_of(facts.st_ino);
  }
  if (!is_of(*kept, facts)) {
    ++count;
    kept->device = facts.st_dev;
    kept->written = facts.st_mtim;
    kept->mode = facts.st_mode;
    kept->times = {facts.st_atim, facts.st_mtim};
  }
  apply(*kept);
  return 0;
}

}  // namespace

std::optional<long> set_mode(int folder, const char* path, mode_t mode) {
  return change(folder, path,
                [&](Attributes& kept) { kept.mode = (kept.mode & S_IFMT) | (mode & ~S_IFMT); });
}

std::optional<long> set_times(int folder, const char* path, const timespec* times) {
  return change(folder, path, [&](Attributes& kept) {
    for (std::size_t k = 0; k < kept.times.size(); ++k) {
      if (times == nullptr || times[k].tv_nsec == UTIME_NOW) {
        ::clock_gettime(CLOCK_REALTIME, &kept.times[k]);
      } else if (times[k].tv_nsec != UTIME_OMIT) {
        kept.times[k] = times[k];
      }
    }
  });
}

long with_attributes(long result, long address) {
  if (static_cast<int>(result) != 0 || count == 0) return result;
  auto& facts = *reinterpret_cast<struct stat*>(address);
  if (const Attributes& kept = place_of(facts.st_ino); is_of(kept, facts)) {
    facts.st_mode = kept.mode;
    facts.st_atim = kept.times[0];
    facts.st_mtim = kept.times[1];
  }
  return result;
}

TARN_EXPORT(fstat, return with_attributes(TARN_NEXT(fstat)(a, b, 0, 0, 0), b))
TARN_EXPORT(fstat64, return with_attributes(TARN_NEXT(fstat)(a, b, 0, 0, 0), b))
TARN_EXPORT(__fxstat, return with_attributes(TARN_NEXT(fstat)(b, c, 0, 0, 0), c))
TARN_EXPORT(__fxstat64, return with_attributes(TARN_NEXT(fstat)(b, c, 0, 0, 0), c))

}  // namespace tarn::node::watcher
