// The watcher's part in the C library's functions that take a path.
#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/xattr.h>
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
  const char* own_folder;  // The only one that tasks may write in.
  const char* home;
  const char* lost_folder;       // The program's working folder if "/" stands for it, or null.
  const char* const* installed;  // Python's folders of packages, and then null.
  const char* const* programs_temporary;  // Likewise.
};

constinit const Graph* graph = nullptr;
constinit pid_t graphs_process = 0;
constinit dl_find_object python{};
void* (*python_thread)() = nullptr;

enum class Use : char { kAsks, kReads, kLists, kWrites, kAppends, kUpdates };
using PathText = std::array<char, PATH_MAX>;

bool is_within(std::string_view folder, std::string_view path) {
  return path.starts_with(folder) && (path.size() == folder.size() || path[folder.size()] == '/');
}

bool is_within(std::initializer_list<std::string_view> folders, std::string_view path) {
  return std::ranges::any_of(folders, [&](auto folder) { return is_within(folder, path); });
}

bool goes_up(std::string_view path) {
  return path.ends_with("/..") || path.find("/../") != std::string_view::npos;
}

// The only files that may differ from the program's. They describe the machine, are its programs
// and libraries, or serve the network, which a task can't use.
bool is_systems(std::string_view path) {
  if (path.find("/__pycache__/") != std::string_view::npos) return true;
  for (const char* const* folder = graph->installed; *folder != nullptr; ++folder)
    if (is_within(*folder, path)) return false;
  if (goes_up(path) && !path.starts_with("/usr/lib/")) return false;
  if (is_within("/etc", path)) {
    return is_within({"/passwd", "/group", "/nsswitch.conf", "/hostname", "/hosts", "/resolv.conf",
                      "/machine-id", "/os-release", "/ld.so.cache", "/selinux", "/fonts", "/ssl",
                      "/pki", "/crypto-policies", "/gcrypt", "/gnutls", "/gss", "/krb5.conf"},
                     path.data() + std::strlen("/etc"));
  }
  if (is_within(graph->home, path) &&
      is_within({"/.netrc", "/.ncrc", "/.daprc", "/.dodsrc", "/.aws"},
                path.data() + std::strlen(graph->home)))
    return true;
  return !is_within("/dev/shm", path) &&
         is_within({"/proc", "/sys", "/dev", "/bin", "/sbin", "/lib", "/lib64", "/usr/bin",
                    "/usr/sbin", "/usr/lib", "/usr/lib64", "/usr/share/fonts", "/usr/share/locale",
                    "/var/cache/fontconfig"},
                   path);
}

// These open a file for reading and writing, whatever they mean to do, and then make do with
// reading.
bool tries_to_update(const void* caller) {
  dl_find_object found{};
  if (::_dl_find_object(const_cast<void*>(caller), &found) != 0) return false;
  return std::ranges::any_of(std::array{"gfortran", "ifcore", "flang", "sqlite"}, [&](auto name) {
    return std::strstr(found.dlfo_link_map->l_name, name) != nullptr;
  });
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
  if (use == Use::kUpdates)
    use = error == 0 || tries_to_update(caller) ? Use::kAsks : Use::kAppends;
  if (is_within(graph->own_folder, path) && error != EXDEV)
    return note_temporary(path, use, error, is_pythons);
  const bool is_change = use == Use::kWrites || use == Use::kAppends;
  const bool is_lost_write = is_change && is_pythons && error == EACCES && !is_within("/dev", path);
  if ((is_systems(path) && !is_lost_write) || is_within(path, graph->own_folder)) return;
  if (is_pythons && is_harmless_probe()) return;
  if (is_change && error != EEXIST && error != ENOENT) return tell(Note::Kind::kRefusedWrite, path);
  // A file that is only absent may yet appear, so the caller compares the machines itself.
  const bool is_lost = graph->lost_folder != nullptr && is_within(graph->lost_folder, path);
  const bool is_closed = (error == EACCES && use != Use::kAsks) || (error == ENOENT && is_lost);
  tell(is_closed ? Note::Kind::kMissed : Note::Kind::kSeen, path);
}

Use use_by_flags(long flags) {
  if ((flags & O_TRUNC) != 0) return Use::kWrites;
  if ((flags & O_ACCMODE) == O_WRONLY) return Use::kAppends;
  return (flags & O_ACCMODE) == O_RDWR ? Use::kUpdates : Use::kReads;
}

Use use_by_mode(long mode) {
  const std::string_view text = reinterpret_cast<const char*>(mode);
  if (text.starts_with('w')) return Use::kWrites;
  return use_by_flags(!text.starts_with('r')                     ? O_WRONLY
                      : text.find('+') != std::string_view::npos ? O_RDWR
                                                                 : O_RDONLY);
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

// A filter can't tell which file a path names, so it allows only the calls for an open one.
template <class Ask>
long ask_open_file(const void* caller, long path, Ask ask) {
  const auto file = static_cast<int>(TARN_NEXT(open)(path, O_RDONLY | O_NONBLOCK, 0, 0, 0));
  if (file < 0 && errno == ENOENT && is_temporary(AT_FDCWD, reinterpret_cast<const char*>(path)))
    return errno = ENOENT, -1;
  if (noted<int>(file, caller, AT_FDCWD, path, Use::kReads) < 0) return -1;
  const long result = ask(file);
  const int error = errno;
  ::close(file);
  return errno = error, result;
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

bool is_temporary(int folder, const char* path) {
  PathText whole;
  return graph != nullptr && find_path(folder, path, Use::kWrites, whole) &&
         is_within(graph->own_folder, whole.data()) && !goes_up(whole.data());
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
#define TARN_WATCH_STAT(name, call, folder, path, facts)                            \
  TARN_WATCH_AS(int, name, with_attributes(call, facts), folder, path, Use::kReads) \
  TARN_WATCH_AS(int, name##64, with_attributes(call, facts), folder, path, Use::kReads)
#define TARN_ASK_OPEN_FILE(name, call)                                                            \
  TARN_EXPORT(                                                                                    \
      name, return ask_open_file(__builtin_return_address(0), a, [&](int file) { return call; })) \
  TARN_EXPORT(l##name, return watched_##name(a, b, c, d, e))

TARN_WATCH_BOTH(int, open, AT_FDCWD, a, use_by_flags(b))
TARN_WATCH_BOTH(int, openat, a, b, use_by_flags(c))
TARN_WATCH(int, __open_2, AT_FDCWD, a, use_by_flags(b))
TARN_WATCH(int, __open64_2, AT_FDCWD, a, use_by_flags(b))
TARN_WATCH(int, __openat_2, a, b, use_by_flags(c))
TARN_WATCH(int, __openat64_2, a, b, use_by_flags(c))
TARN_WATCH_BOTH(void*, fopen, AT_FDCWD, a, use_by_mode(b))
TARN_WATCH_BOTH(void*, freopen, AT_FDCWD, a, use_by_mode(b))
TARN_WATCH_STAT(stat, TARN_NEXT(stat)(a, b, 0, 0, 0), AT_FDCWD, a, b)
TARN_WATCH_STAT(lstat, TARN_NEXT(lstat)(a, b, 0, 0, 0), AT_FDCWD, a, b)
TARN_WATCH_STAT(fstatat, TARN_NEXT(fstatat)(a, b, c, d, 0), a, b, c)
TARN_WATCH(int, statx, a, b, Use::kReads)
// Programs that were built for a C library before 2.33 call these, as conda's do.
TARN_WATCH_STAT(__xstat, TARN_NEXT(stat)(b, c, 0, 0, 0), AT_FDCWD, b, c)
TARN_WATCH_STAT(__lxstat, TARN_NEXT(lstat)(b, c, 0, 0, 0), AT_FDCWD, b, c)
TARN_WATCH_STAT(__fxstatat, TARN_NEXT(fstatat)(b, c, d, e, 0), b, c, d)
TARN_ASK_OPEN_FILE(listxattr, ::flistxattr(file, reinterpret_cast<char*>(b), c))
TARN_ASK_OPEN_FILE(getxattr,
                   ::fgetxattr(file, reinterpret_cast<char*>(b), reinterpret_cast<void*>(c), d))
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
