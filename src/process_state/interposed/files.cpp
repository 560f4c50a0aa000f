// The interposed functions that take a path, or read a file.
#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <climits>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "process_state/ambient/fortran_units.hpp"
#include "process_state/interposed/interposed.hpp"

namespace tarn::ambient {
namespace {

bool has_loaded = false;
[[gnu::constructor]] void note_loaded() { has_loaded = true; }

// A system call reports EFAULT where a body's own write would fault, and be dealt with.
template <class Result>
Result checked_fill(const void* code, void* out, bool has_failed, Result result) {
  if (has_failed && errno == EFAULT && is_bodys(code)) {
    auto* first = static_cast<volatile char*>(out);
    *first = *first;
  }
  if (has_failed && errno == EIO && descriptors_of(code) != nullptr && is_bodys(code))
    descriptors_of(code)->note_disk_fault(EIO);
  return result;
}

// Some paths name a descriptor, or other state of the process.
void check_process_path(const void* code, std::string_view path) {
  Descriptors* descriptors = descriptors_of(code);
  if (descriptors == nullptr) return;
  if (path == "/dev/stdin") path = "/dev/fd/0";
  if (!path.starts_with("/proc/self/") && !path.starts_with("/dev/fd/")) return;
  path.remove_prefix(std::strlen(path.starts_with("/dev/") ? "/dev/" : "/proc/self/"));
  if (path == "environ" || path == "cmdline" || path.starts_with("cwd")) {
    if (is_bodys(code))
      refuse("the body used /proc/self/{}, which is not main's. Read it there, and pass the values",
             path);
  } else if (path.starts_with("fd/") && path.size() > 3 && is_bodys(code)) {
    const Kept kept;
    int descriptor = -1;
    std::from_chars(&path[3], path.data() + path.size(), descriptor);
    descriptors->check(descriptor);
  }
}

bool is_own_file(const void* code, const char* path) {
  if (path == nullptr || descriptors_of(code) == nullptr) return false;
  const Kept kept;
  return is_in_workers_folder(path);
}

// A path that leads nowhere here may well lead somewhere for main, unless it is the system's.
void check_path(const void* code, const char* path, bool has_failed) {
  if (Ambient* ambient = ambient_of(code)) ambient->note_file_use(path);
  if (Descriptors* descriptors = descriptors_of(code); descriptors != nullptr && path != nullptr)
    descriptors->note_path(path);
  if (ambient_of(code) == nullptr && is_own_file(code, path))
    descriptors_of(code)->own_files()->note_shared();
  if (path != nullptr) check_process_path(code, path);
  if (path == nullptr || (path[0] == '/' && !has_failed) || !is_bodys(code)) return;
  static constexpr std::array<std::string_view, 5> kSystem{"/proc/", "/sys/", "/etc/", "/usr/",
                                                           "/lib"};
  const auto holds_it = [text = std::string_view(path)](auto folder) {
    return text.starts_with(folder);
  };
  if (std::ranges::any_of(kSystem, holds_it) || is_in_workers_folder(path)) return;
  refuse(
      "the body used the path \"{}\", but a worker has neither main's working folder nor its "
      "files. Read the file in main, and pass its contents as an argument",
      path);
}

template <class Result>
Result checked_path(const void* code, const char* path, Result result) {
  bool has_failed = false;
  if constexpr (std::is_pointer_v<Result>) {
    has_failed = result == nullptr;
  } else {
    has_failed = result < 0;
  }
  if (has_failed && is_disk_fault(errno) && is_own_file(code, path))
    descriptors_of(code)->note_disk_fault(errno);
  if (has_failed && errno == EXDEV && is_own_file(code, path) && is_bodys(code))
    refuse("the body moved a file to another folder, and a worker may not. Leave it to main");
  check_path(code, path, has_failed);
  return result;
}

// A folder is opened to be listed. A file may be named from one, and then `path` is null.
void note_opened_input(Descriptors& descriptors, const char* path, int descriptor) {
  const Kept kept;
  struct stat facts {};
  if (::fstat(descriptor, &facts) != 0 || (path != nullptr && !S_ISDIR(facts.st_mode))) return;
  std::string found(PATH_MAX, '\0');
  const std::string link = fmt::format("/proc/self/fd/{}", descriptor);
  found.resize(
      std::max(0L, syscall(SYS_readlinkat, AT_FDCWD, link.c_str(), found.data(), PATH_MAX)));
  if (!found.empty())
    descriptors.note_path((S_ISDIR(facts.st_mode) ? found + kListing : found).c_str());
}

int opened(const void* code, const char* path, int descriptor) {
  checked_path(code, path, descriptor);
  if (Descriptors* descriptors = descriptors_of(code)) {
    descriptors->note_opened(descriptor);
    note_opened_input(*descriptors, path, descriptor);
  }
  return descriptor;
}

// Null if it starts from a folder that has been checked already.
const char* from_working_folder(int folder, const char* path) {
  return folder == AT_FDCWD || (path != nullptr && path[0] == '/') ? path : nullptr;
}

// These pass every argument as they do a whole number.
using Word = std::intptr_t;
const char* path_of(Word word) { return reinterpret_cast<const char*>(word); }
const char* path_of(Word folder, Word word) {
  return from_working_folder(static_cast<int>(folder), path_of(word));
}

int checked_paths(const void* code, std::initializer_list<const char*> paths, int result) {
  for (const char* path : paths) checked_path(code, path, result);
  return result;
}

int removed(const void* code, const char* path, int result) {
  if (result >= 0 && is_own_file(code, path)) {
    const Kept kept;
    if (descriptors_of(code)->own_files()->forget_unique(path)) return result;
  }
  return checked_path(code, path, result);
}

int made_unique(const void* code, const char* path, int descriptor) {
  if (Descriptors* descriptors = descriptors_of(code)) descriptors->note_opened(descriptor);
  if (descriptor < 0 || !is_own_file(code, path)) return checked_path(code, path, descriptor);
  const Kept kept;
  descriptors_of(code)->own_files()->note_unique(path);
  return descriptor;
}

// The C library would look in /tmp, where a worker may not write.
std::FILE* nameless_file() {
  std::string path;
  {
    const Kept kept;
    path = temporary_folder() + "/XXXXXX";
  }
  const int descriptor = mkstemp(path.data());
  if (descriptor < 0) return nullptr;
  unlink(path.c_str());
  return fdopen(descriptor, "w+");
}

// A worker may truncate only a file that it has opened for writing.
int truncate_by_descriptor(const char* path, off_t size) {
  const auto descriptor =
      static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, O_WRONLY | O_CLOEXEC));
  if (descriptor < 0) return -1;
  const int result = ftruncate(descriptor, size);
  close(descriptor);
  return result;
}

void check_listing(const void* code, const char* folder) {
  if (folder == nullptr || descriptors_of(code) == nullptr) return;
  const Kept kept;
  descriptors_of(code)->note_path((std::string(folder) + kListing).c_str());
  if (Ambient* ambient = ambient_of(code)) ambient->note_file_use(folder);
}

int listed(const void* code, const char* folder, int result) {
  check_listing(code, folder);
  return checked_path(code, folder, result);
}

int walked(const void* code, int result) {
  if (descriptors_of(code) != nullptr)
    ask_for_caller(
        "the body calls ftw or nftw, which pass over folders that a worker may not read. List the "
        "files in main");
  return result;
}

int matched(const void* code, const char* pattern, int result) {
  if (Ambient* ambient = ambient_of(code)) ambient->note_file_use(pattern);
  check_path(code, pattern, result != 0);
  return result;
}

}  // namespace

#define TARN_PATH(Result, name, parameters, arguments) \
  TARN_INTERPOSE(Result, name, parameters, return checked_path(caller, path, real arguments))
// The mode is read even if none was passed, and then the kernel ignores it.
#define TARN_OPEN(name)                                                                         \
  TARN_INTERPOSE(int, name, (const char* path, int flags, ...), std::va_list rest;              \
                 va_start(rest, flags); const mode_t mode = va_arg(rest, mode_t); va_end(rest); \
                 return opened(caller, path, real(path, flags, mode)))

#define TARN_OPEN_AT(name)                                                           \
  TARN_INTERPOSE(                                                                    \
      int, name, (int folder, const char* path, int flags, ...), std::va_list rest;  \
      va_start(rest, flags); const mode_t mode = va_arg(rest, mode_t); va_end(rest); \
      return opened(caller, from_working_folder(folder, path), real(folder, path, flags, mode)))

TARN_OPEN_AT(openat)
TARN_OPEN_AT(openat64)
TARN_OPEN(open)
TARN_OPEN(open64)
TARN_INTERPOSE(int, __open_2, (const char* path, int flags),
               return opened(caller, path, real(path, flags)))
TARN_INTERPOSE(int, __open64_2, (const char* path, int flags),
               return opened(caller, path, real(path, flags)))
TARN_PATH(std::FILE*, fopen, (const char* path, const char* mode), (path, mode))
TARN_PATH(std::FILE*, fopen64, (const char* path, const char* mode), (path, mode))
TARN_PATH(int, access, (const char* path, int mode), (path, mode))
TARN_PATH(int, stat, (const char* path, void* facts), (path, facts))
TARN_PATH(int, stat64, (const char* path, void* facts), (path, facts))
TARN_PATH(int, lstat, (const char* path, void* facts), (path, facts))
TARN_PATH(int, lstat64, (const char* path, void* facts), (path, facts))
TARN_PATH(std::FILE*, freopen, (const char* path, const char* mode, std::FILE* file),
          (path, mode, file))
TARN_PATH(ssize_t, readlink, (const char* path, char* out, std::size_t size), (path, out, size))

// A sanitizer calls it as it starts, when none of the code that it has instrumented may run.
[[gnu::no_sanitize("address", "thread", "undefined")]] int interposed_mkdir(
    const char* path, mode_t mode) __asm__("mkdir");
int interposed_mkdir(const char* path, mode_t mode) {
  const auto result = static_cast<int>(syscall(SYS_mkdirat, AT_FDCWD, path, mode));
  return has_loaded ? checked_path(__builtin_return_address(0), path, result) : result;
}

#define TARN_WORDS(name, ...)                                                 \
  TARN_INTERPOSE(int, name, (Word a, Word b, Word c, Word d, Word e, Word f), \
                 const int result = real(a, b, c, d, e, f);                   \
                 return __VA_ARGS__)
#define TARN_USES(name) TARN_WORDS(name, checked_path(caller, path_of(a), result))
#define TARN_USES_AT(name) TARN_WORDS(name, checked_path(caller, path_of(a, b), result))
#define TARN_TRUNCATES(name)                     \
  TARN_INTERPOSE(                                \
      int, name, (const char* path, off_t size), \
      return checked_path(                       \
          caller, path,                          \
          is_own_file(caller, path) ? truncate_by_descriptor(path, size) : real(path, size)))
#define TARN_MAKES_UNIQUE(name) TARN_WORDS(name, made_unique(caller, path_of(a), result))
#define TARN_LISTS(name) TARN_WORDS(name, listed(caller, path_of(a), result))

TARN_USES(eaccess)
TARN_USES(euidaccess)
TARN_USES(statfs)
TARN_USES(statfs64)
TARN_USES(statvfs)
TARN_USES(statvfs64)
TARN_WORDS(remove, removed(caller, path_of(a), result))
TARN_WORDS(unlink, removed(caller, path_of(a), result))
TARN_USES(rmdir)
TARN_TRUNCATES(truncate)
TARN_TRUNCATES(truncate64)
TARN_USES(ftok)
TARN_USES_AT(faccessat)
TARN_USES_AT(fstatat)
TARN_USES_AT(fstatat64)
TARN_USES_AT(statx)
TARN_USES_AT(unlinkat)
TARN_USES_AT(mkdirat)
TARN_WORDS(creat, opened(caller, path_of(a), result))
TARN_WORDS(creat64, opened(caller, path_of(a), result))
TARN_MAKES_UNIQUE(mkstemp)
TARN_MAKES_UNIQUE(mkstemp64)
TARN_MAKES_UNIQUE(mkstemps)
TARN_MAKES_UNIQUE(mkstemps64)
TARN_MAKES_UNIQUE(mkostemp)
TARN_MAKES_UNIQUE(mkostemp64)
TARN_MAKES_UNIQUE(mkostemps)
TARN_MAKES_UNIQUE(mkostemps64)
TARN_LISTS(scandir)
TARN_LISTS(scandir64)
TARN_WORDS(ftw, walked(caller, result))
TARN_WORDS(ftw64, walked(caller, result))
TARN_WORDS(nftw, walked(caller, result))
TARN_WORDS(nftw64, walked(caller, result))
TARN_WORDS(scandirat, listed(caller, path_of(a, b), result))
TARN_WORDS(scandirat64, listed(caller, path_of(a, b), result))
TARN_WORDS(__openat_2, opened(caller, path_of(a, b), result))
TARN_WORDS(__openat64_2, opened(caller, path_of(a, b), result))
TARN_WORDS(glob, matched(caller, path_of(a), result))
TARN_WORDS(glob64, matched(caller, path_of(a), result))
TARN_WORDS(rename, checked_paths(caller, {path_of(a), path_of(b)}, result))
TARN_WORDS(renameat, checked_paths(caller, {path_of(a, b), path_of(c, d)}, result))
TARN_WORDS(renameat2, checked_paths(caller, {path_of(a, b), path_of(c, d)}, result))
TARN_PATH(std::FILE*, freopen64, (const char* path, const char* mode, std::FILE* file),
          (path, mode, file))
TARN_INTERPOSE(std::FILE*, tmpfile, (), return is_bodys(caller) ? nameless_file() : real())
TARN_INTERPOSE(std::FILE*, tmpfile64, (), return is_bodys(caller) ? nameless_file() : real())
TARN_PATH(char*, mkdtemp, (char* path), (path))
TARN_PATH(char*, canonicalize_file_name, (const char* path), (path))
TARN_PATH(char*, __realpath_chk, (const char* path, char* out, std::size_t room), (path, out, room))
TARN_PATH(ssize_t, __readlink_chk,
          (const char* path, char* out, std::size_t size, std::size_t room),
          (path, out, size, room))
TARN_PATH(ssize_t, listxattr, (const char* path, char* out, std::size_t size), (path, out, size))
TARN_INTERPOSE(ssize_t, readlinkat, (int folder, const char* path, char* out, std::size_t size),
               return checked_path(caller, from_working_folder(folder, path),
                                   real(folder, path, out, size)))
TARN_INTERPOSE(DIR*, opendir, (const char* path), check_listing(caller, path);
               return checked_path(caller, path, real(path)))
TARN_INTERPOSE(char*, get_current_dir_name, (), check_path(caller, ".", false); return real())
TARN_INTERPOSE(char*, __getcwd_chk, (char* out, std::size_t size, std::size_t room),
               check_path(caller, ".", false);
               return real(out, size, room))
// Before glibc 2.36, dlsym finds the first version of realpath, which can't allocate.
TARN_INTERPOSE(char*, realpath, (const char* path, char* out),
               return checked_path(caller, path,
                                   out != nullptr ? real(path, out) : canonicalize_file_name(path)))
TARN_INTERPOSE(char*, getcwd, (char* out, std::size_t size), check_path(caller, ".", false);
               return real(out, size))

// The C++ library calls it too, for a stdio_filebuf.
TARN_INTERPOSE(std::FILE*, fdopen, (int descriptor, const char* mode),
               Descriptors* descriptors = descriptors_of(caller);
               return descriptors == nullptr || !is_bodys(caller) || descriptors->check(descriptor)
                          ? real(descriptor, mode)
                          : nullptr)

#define TARN_READ(name, parameters, arguments)                                           \
  TARN_INTERPOSE(ssize_t, name, parameters,                                              \
                 if (file == STDIN_FILENO && is_bodys(caller)) refuse("{}", kReadInput); \
                 const ssize_t got = real arguments;                                     \
                 return checked_fill(caller, out, got < 0, got))
#define TARN_FREAD(name)                                                            \
  TARN_INTERPOSE(std::size_t, name,                                                 \
                 (void* out, std::size_t size, std::size_t count, std::FILE* file), \
                 const std::size_t got = real(out, size, count, file);              \
                 return checked_fill(caller, out, got < count, got))

TARN_READ(read, (int file, void* out, std::size_t size), (file, out, size))
TARN_READ(pread, (int file, void* out, std::size_t size, off_t at), (file, out, size, at))
TARN_READ(pread64, (int file, void* out, std::size_t size, off_t at), (file, out, size, at))
TARN_FREAD(fread)
TARN_FREAD(fread_unlocked)

}  // namespace tarn::ambient
