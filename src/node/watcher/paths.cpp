// The watcher's part in the C library's functions that take a path.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "node/watcher/watcher.hpp"

namespace tarn::node::watcher {
namespace {

// As confinement.py gives it. No folder's path ends in a slash.
struct Graph {
  int (*is_harmless_probe)();
  const char* own_folder;
  const char* own_home;  // In that folder.
  const char* programs_home;
  const char* lost_folder;       // The program's working folder if "/" stands for it, or null.
  const char* const* installed;  // Python's folders of packages, and then null.
  const char* const* programs_temporary;  // Likewise.
};

constinit const Graph* graph = nullptr;
constinit pid_t graphs_process = 0;
constinit dl_find_object python{};
void* (*python_thread)() = nullptr;

enum class Use : char { kAsks, kReads, kLists, kWrites, kAppends };
using PathText = std::array<char, PATH_MAX>;

bool is_within(std::string_view folder, std::string_view path) {
  return path.starts_with(folder) && (path.size() == folder.size() || path[folder.size()] == '/');
}

bool is_within(std::initializer_list<std::string_view> folders, std::string_view path) {
  return std::ranges::any_of(folders, [&](auto folder) { return is_within(folder, path); });
}

// Libraries look for their own parts and settings there, which may differ and change no answer.
bool is_installed(std::string_view path) {
  for (const char* const* folder = graph->installed; *folder != nullptr; ++folder)
    if (is_within(*folder, path)) return true;
  return is_within({"/etc", "/usr", "/lib", "/lib64", "/bin", "/sbin", "/run", "/var/cache"}, path);
}

// False if the folder has no path.
bool find_path(int folder, const char* path, Use use, PathText& whole) {
  PathText start{};
  if (path[0] != '/' && folder == AT_FDCWD) {
    ::getcwd(start.data(), start.size());
  } else if (path[0] != '/') {
    std::snprintf(whole.data(), whole.size(), "/proc/self/fd/%d", folder);
    ::syscall(SYS_readlinkat, AT_FDCWD, whole.data(), start.data(), start.size() - 1);
  }
  const bool needs_slash = start[0] != 0 && start[1] != 0 && path[0] != 0;
  const int size = std::snprintf(whole.data(), whole.size(), "%s%s%s%s", start.data(),
                                 needs_slash ? "/" : "", path, use == Use::kLists ? "/." : "");
  if (whole[0] != '/' || size >= PATH_MAX) return false;
  // Only a listing may end so.
  for (std::string_view text = whole.data(); use != Use::kLists && text.ends_with("/.");) {
    text.remove_suffix(text.size() > 2 ? 2 : 1);
    whole[text.size()] = 0;
  }
  return true;
}

void tell_missed(const char* folder, std::string_view rest) {
  PathText meant;
  std::snprintf(meant.data(), meant.size(), "%s%s", folder, rest.data());
  tell(Note::Kind::kMissed, meant.data());
}

// A task's `~` is empty, so what it lacks there it has missed of the program's. Libraries keep
// their settings and caches under names with a dot.
void note_home(std::string_view path, Use use, int error) {
  path.remove_prefix(std::strlen(graph->own_home));
  const bool is_hidden = path.starts_with("/.") && !path.ends_with("/.");
  if (is_hidden || (error != ENOENT && (use != Use::kLists || path.size() > 3))) return;
  tell_missed(graph->programs_home, path);
}

// Its temporary folder stands for the program's too. What it replaces there, or reads once it has
// made it, doesn't depend on the program's files.
void note_temporary(std::string_view path, Use use, int error, bool is_pythons) {
  if (error != ENOENT && (use == Use::kReads || use == Use::kWrites)) return;
  if (is_pythons && is_harmless_probe()) return;
  path.remove_prefix(std::strlen(graph->own_folder));
  for (const char* const* folder = graph->programs_temporary; *folder != nullptr; ++folder)
    tell_missed(*folder, path);
}

void note(const void* caller, int folder, const char* given, Use use, int error) {
  PathText text;
  // An empty path with a folder asks about an open file.
  if (given == nullptr || error == EFAULT || (given[0] == 0 && use != Use::kLists) ||
      !find_path(folder, given, use, text))
    return;
  const std::string_view path = text.data();
  const bool is_pythons = caller >= python.dlfo_map_start && caller < python.dlfo_map_end;
  if (is_within({"/proc", "/sys", "/dev"}, path) || is_within(path, graph->own_folder)) return;
  if (is_installed(path) && !(is_pythons && error == EACCES)) return;
  const bool is_own = is_within(graph->own_folder, path);
  if (is_own && error != EXDEV)
    return is_within(graph->own_home, path) ? note_home(path, use, error)
                                            : note_temporary(path, use, error, is_pythons);
  if (is_pythons && is_harmless_probe()) return;
  if ((use == Use::kWrites || use == Use::kAppends) && error != EEXIST && error != ENOENT)
    return tell(Note::Kind::kRefusedWrite, path);
  // A file that is only absent may yet appear, so the caller compares the machines itself.
  const bool is_lost = graph->lost_folder != nullptr && is_within(graph->lost_folder, path);
  const bool is_closed = (error == EACCES && use != Use::kAsks) || (error == ENOENT && is_lost);
  tell(is_closed ? Note::Kind::kMissed : Note::Kind::kSeen, path);
}

// Fortran's OPEN asks for both ways, and then makes do with reading.
Use use_by_flags(long flags) {
  if ((flags & O_TRUNC) != 0) return Use::kWrites;
  if ((flags & O_ACCMODE) == O_WRONLY) return Use::kAppends;
  return (flags & O_ACCMODE) == O_RDWR ? Use::kAsks : Use::kReads;
}

Use use_by_mode(long mode) {
  const std::string_view text = reinterpret_cast<const char*>(mode);
  if (text.starts_with('w')) return Use::kWrites;
  return use_by_flags(!text.starts_with('r') ? O_WRONLY : text.ends_with('+') ? O_RDWR : O_RDONLY);
}

template <class Result>
long noted(long result, const void* caller, long folder, long path, Use use) {
  const int error = errno;
  const bool has_failed = std::is_pointer_v<Result> ? result == 0 : static_cast<int>(result) < 0;
  if (graph != nullptr)
    note(caller, static_cast<int>(folder), reinterpret_cast<const char*>(path), use,
         has_failed ? error : 0);
  errno = error;
  return result;
}

long working_folder(long result, long out, std::size_t room) {
  char* const text = reinterpret_cast<char*>(result);
  if (graph == nullptr || graph->lost_folder == nullptr || text == nullptr || text[1] != 0)
    return result;
  if (out == 0) return std::free(text), reinterpret_cast<long>(::strdup(graph->lost_folder));
  if (std::strlen(graph->lost_folder) >= room) return errno = ERANGE, 0;
  std::snprintf(text, room, "%s", graph->lost_folder);
  return result;
}

// The C library would look in /tmp.
long nameless_file() {
  PathText path;
  std::snprintf(path.data(), path.size(), "%s/XXXXXX", graph != nullptr ? graph->own_folder : ".");
  const int file = ::mkstemp(path.data());
  ::unlink(path.data());
  return reinterpret_cast<long>(::fdopen(file, "w+"));
}

}  // namespace

void tell(Note::Kind kind, std::string_view path, int call) {
  Note head{kind, ::getpid() == graphs_process, call};
  const std::array<iovec, 2> parts{
      {{&head, sizeof head}, {const_cast<char*>(path.data()), path.size()}}};
  // A task that has closed the socket must not go on unwatched.
  if (TEMP_FAILURE_RETRY(::writev(kOwnNotes, parts.data(), parts.size())) < 0) ::_exit(1);
}

bool is_harmless_probe() {
  return graph == nullptr || (python_thread() != nullptr && graph->is_harmless_probe() != 0);
}

// For Python. The Graph must last as long as the process.
extern "C" [[gnu::visibility("default")]] void tarn_watch_graph(const Graph* given) {
  void* const function = ::dlsym(RTLD_DEFAULT, "PyGILState_GetThisThreadState");
  ::_dl_find_object(function, &python);
  python_thread = reinterpret_cast<void* (*)()>(function);
  graphs_process = ::getpid();
  graph = given;
}

extern "C" [[gnu::visibility("default")]] void tarn_end_graph() {
  tell(Note::Kind::kEndOfGraph, {});
}

#define TARN_WATCH_AS(Result, name, call, folder, path, use) \
  TARN_EXPORT(name, return noted<Result>(call, __builtin_return_address(0), folder, path, use))
#define TARN_WATCH(Result, name, ...) \
  TARN_WATCH_AS(Result, name, TARN_NEXT(name)(a, b, c, d, e), __VA_ARGS__)
#define TARN_WATCH_BOTH(Result, name, ...) \
  TARN_WATCH(Result, name, __VA_ARGS__) TARN_WATCH(Result, name##64, __VA_ARGS__)

TARN_WATCH_BOTH(int, open, AT_FDCWD, a, use_by_flags(b))
TARN_WATCH_BOTH(int, openat, a, b, use_by_flags(c))
TARN_WATCH(int, __open_2, AT_FDCWD, a, use_by_flags(b))
TARN_WATCH(int, __open64_2, AT_FDCWD, a, use_by_flags(b))
TARN_WATCH(int, __openat_2, a, b, use_by_flags(c))
TARN_WATCH(int, __openat64_2, a, b, use_by_flags(c))
TARN_WATCH_BOTH(void*, fopen, AT_FDCWD, a, use_by_mode(b))
TARN_WATCH_BOTH(void*, freopen, AT_FDCWD, a, use_by_mode(b))
TARN_WATCH_BOTH(int, stat, AT_FDCWD, a, Use::kReads)
TARN_WATCH_BOTH(int, lstat, AT_FDCWD, a, Use::kReads)
TARN_WATCH_BOTH(int, fstatat, a, b, Use::kReads)
TARN_WATCH(int, statx, a, b, Use::kReads)
// Programs that were built for a C library before 2.33 call these, as conda's do.
TARN_WATCH_AS(int, __xstat, TARN_NEXT(stat)(b, c, 0, 0, 0), AT_FDCWD, b, Use::kReads)
TARN_WATCH_AS(int, __xstat64, TARN_NEXT(stat)(b, c, 0, 0, 0), AT_FDCWD, b, Use::kReads)
TARN_WATCH_AS(int, __lxstat, TARN_NEXT(lstat)(b, c, 0, 0, 0), AT_FDCWD, b, Use::kReads)
TARN_WATCH_AS(int, __lxstat64, TARN_NEXT(lstat)(b, c, 0, 0, 0), AT_FDCWD, b, Use::kReads)
TARN_WATCH_AS(int, __fxstatat, TARN_NEXT(fstatat)(b, c, d, e, 0), b, c, Use::kReads)
TARN_WATCH_AS(int, __fxstatat64, TARN_NEXT(fstatat)(b, c, d, e, 0), b, c, Use::kReads)
TARN_WATCH(int, access, AT_FDCWD, a, Use::kAsks)
TARN_WATCH(int, eaccess, AT_FDCWD, a, Use::kAsks)
TARN_WATCH(int, euidaccess, AT_FDCWD, a, Use::kAsks)
TARN_WATCH(int, faccessat, a, b, Use::kAsks)
TARN_WATCH(int, readlink, AT_FDCWD, a, Use::kReads)
TARN_WATCH(int, readlinkat, a, b, Use::kReads)
TARN_WATCH(void*, realpath, AT_FDCWD, a, Use::kReads)
TARN_WATCH(void*, __realpath_chk, AT_FDCWD, a, Use::kReads)
TARN_WATCH_BOTH(int, glob, AT_FDCWD, a, Use::kAsks)
TARN_WATCH(void*, opendir, AT_FDCWD, a, Use::kLists)
TARN_WATCH(void*, fdopendir, a, reinterpret_cast<long>(""), Use::kLists)
TARN_WATCH_BOTH(int, scandir, AT_FDCWD, a, Use::kLists)
TARN_WATCH_BOTH(int, ftw, AT_FDCWD, a, Use::kLists)
TARN_WATCH_BOTH(int, nftw, AT_FDCWD, a, Use::kLists)
TARN_WATCH_BOTH(int, creat, AT_FDCWD, a, Use::kWrites)
TARN_WATCH_BOTH(int, mkstemp, AT_FDCWD, a, Use::kWrites)
TARN_WATCH(void*, mkdtemp, AT_FDCWD, a, Use::kWrites)
TARN_WATCH(int, mkdir, AT_FDCWD, a, Use::kWrites)
TARN_WATCH(int, mkdirat, a, b, Use::kWrites)
TARN_WATCH(int, rmdir, AT_FDCWD, a, Use::kWrites)
TARN_WATCH(int, remove, AT_FDCWD, a, Use::kWrites)
TARN_WATCH(int, unlink, AT_FDCWD, a, Use::kWrites)
TARN_WATCH(int, unlinkat, a, b, Use::kWrites)
TARN_WATCH(int, rename, AT_FDCWD, b, Use::kWrites)
TARN_WATCH(int, renameat, c, d, Use::kWrites)
TARN_EXPORT(getcwd, return working_folder(TARN_NEXT(getcwd)(a, b, 0, 0, 0), a, b))

TARN_EXPORT(tmpfile, return nameless_file())
TARN_EXPORT(tmpfile64, return nameless_file())

}  // namespace tarn::node::watcher
