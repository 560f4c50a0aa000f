#include "worker/library_files.hpp"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <ctime>
#include <mutex>
#include <optional>
#include <vector>

#include "process_state/globals/objects.hpp"
#include "worker/diagnostics/output.hpp"

namespace tarn::worker {
namespace {

bool is_same(const timespec& a, const timespec& b) {
  return a.tv_sec == b.tv_sec && a.tv_nsec == b.tv_nsec;
}

// Of what is mapped from its file, and of a table that the loader has changed in memory. To
// truncate the file undoes such changes, even if the same contents come back.
std::optional<std::uint64_t> hash_of(const globals::Object& object) {
  const int file = ::open(object.file(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return std::nullopt;
  const absl::Cleanup at_end = [&] { ::close(file); };
  std::vector<std::byte> piece(std::size_t{64} << 10);
  std::uint64_t hash = 0;
  for (const Elf64_Phdr& segment : object.segments()) {
    if (segment.p_type == PT_DYNAMIC)
      hash = XXH3_64bits_withSeed(std::bit_cast<const void*>(object.base() + segment.p_vaddr),
                                  segment.p_filesz, hash);
    for (std::size_t at = 0; segment.p_type == PT_LOAD && at < segment.p_filesz;) {
      const ssize_t got = ::pread(file, piece.data(), std::min(piece.size(), segment.p_filesz - at),
                                  static_cast<off_t>(segment.p_offset + at));
      if (got <= 0) return std::nullopt;
      hash = XXH3_64bits_withSeed(piece.data(), got, hash);
      at += got;
    }
  }
  return hash;
}

// A link, or a new mode or owner, changes a file's st_ctime, and so does a write that puts back its
// st_mtime. Only the contents can tell these apart.
struct LibraryFile {
  globals::Object object;
  struct stat known {};
  int descriptor = -1;  // It gives no access, and only saves looking up the path.
  std::optional<std::uint64_t> hash;

  bool was_lately_touched() const {
    constexpr std::time_t kHour = 3600;
    return known.st_ctime > known.st_mtime && known.st_ctime > std::time(nullptr) - kHour;
  }
  // Removing a file changes its time too, so only its path can tell that it was overwritten.
  bool has_changed() {
    struct stat now {};
    if (descriptor >= 0 && ::fstat(descriptor, &now) == 0 && is_same(now.st_ctim, known.st_ctim))
      return false;
    if (::stat(object.file(), &now) != 0 || now.st_ino != known.st_ino ||
        is_same(now.st_ctim, known.st_ctim))
      return false;
    if (!is_same(now.st_mtim, known.st_mtim) || !hash || hash_of(object) != hash) return true;
    known = now;
    return false;
  }
};

std::vector<LibraryFile> find_library_files() {
  constexpr rlim_t kPlentyOfDescriptors = 4096;
  rlimit descriptors{};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  std::vector<LibraryFile> files;
  for (const globals::Object& object : globals::loaded_objects()) {
    LibraryFile file{object};
    if (object.path().empty() || ::stat(object.file(), &file.known) != 0) continue;
    if (descriptors.rlim_cur >= kPlentyOfDescriptors)
      file.descriptor = ::open(object.file(), O_PATH | O_CLOEXEC);
    files.push_back(file);
  }
  // To read them all would slow every start. So a first touch costs a worker, and the next is
  // ready.
  if (std::ranges::any_of(files, &LibraryFile::was_lately_touched)) {
    for (LibraryFile& file : files) file.hash = hash_of(file.object);
  }
  return files;
}

}  // namespace

void exit_if_libraries_changed() {
  static auto& files = *new auto(find_library_files());
  static auto& mutex = *new std::mutex;
  const std::lock_guard lock(mutex);
  for (LibraryFile& file : files) {
    if (!file.has_changed()) continue;
    diagnostics::release_stderr();
    fmt::print(stderr, "{} has changed since it was loaded\n", file.object.path());
    std::_Exit(EXIT_FAILURE);
  }
}

}  // namespace tarn::worker
