// The system's functions through which a body could reach state that its caller doesn't share.
// libtarn.so comes before their libraries, so the program and all of its libraries call these.
// Each then calls the real one, and outside a body does nothing else.
#include <dirent.h>
#include <dlfcn.h>
#include <execinfo.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdarg>
#include <cstdio>
#include <cstring>
#include <ctime>

#include "worker/ambient/ambient.hpp"
#include "worker/ambient/exception_flags.hpp"
#include "worker/diagnostics/stops.hpp"
#include "worker/globals/start.hpp"

// The linker gives the bounds of this library's code.
extern "C" [[gnu::visibility("hidden")]] const char __ehdr_start, __etext;

namespace tarn::ambient {
namespace {

bool is_tarns(const void* code) { return code >= &__ehdr_start && code < &__etext; }

// Null unless a body has called from `code`, on its own thread.
Ambient* ambient_of(const void* code) { return is_tarns(code) ? nullptr : Ambient::current(); }

// The runtime, too, calls through the system's libraries, as when it starts a std::thread. So the
// nearest caller that isn't one of those decides. It is slow.
bool is_for_tarn(const void* code) {
  std::array<void*, 16> frames{};
  const auto last = frames.begin() + backtrace(frames.data(), frames.size());
  const auto nearest = std::find_if(std::find(frames.begin(), last, code), last, [](void* frame) {
    return is_tarns(frame) ||
           find_range(globals::start().own_modules, globals::address_of(frame)) != nullptr;
  });
  return nearest != last && is_tarns(*nearest);
}

bool is_bodys(const void* code) {
  return !is_tarns(code) && (Ambient::current() != nullptr || is_bodys_thread()) &&
         !is_for_tarn(code);
}

int start_thread(const void* code, ThreadMain main, void* argument,
                 absl::FunctionRef<int(ThreadMain, void*)> create) {
  // The runtime passes on the call that starts an OpenMP team.
  const bool is_for_team = Ambient::current() != nullptr && Ambient::is_in_team();
  if (is_tarns(code) || !(detail::context.in_body || starter()) ||
      (!is_for_team && is_for_tarn(code)))
    return create(main, argument);
  if (Ambient* ambient = Ambient::current()) ambient->hold({.thread = true});
  return start_bodys_thread(main, argument, create);
}

template <class... Arguments>
void refuse(fmt::format_string<Arguments...> text, Arguments&&... arguments) {
  const Kept kept;
  std::string cause = fmt::format(text, std::forward<Arguments>(arguments)...);
  Ambient* ambient = Ambient::current();
  ambient != nullptr ? ambient->refuse(std::move(cause))
                     : refuse_from_bodys_thread(std::move(cause));
}

void refuse_random(const void* code, const char* name) {
  if (is_bodys(code))
    refuse(
        "the body used {}, whose numbers depend on where and how often an iteration runs. Use "
        "tarn::Random(seed, index)",
        name);
}

void refuse_change(const void* code, const char* name) {
  if (is_bodys(code))
    refuse("the body called {}, which would change only its own worker. Call it in main", name);
}

bool is_programs(const void* code) {
  return globals::has_started() &&
         find_range(globals::start().own_modules, globals::address_of(code)) != nullptr;
}

// `learnt` and `lost` are the exception flags that now do, and no longer do, follow from this
// iteration alone.
void hold_environment(const void* code, int learnt = 0, int lost = 0) {
  if (Ambient* ambient = ambient_of(code)) {
    ambient->hold({.environment = true});
    ambient->note_flags_cleared(learnt);
    held.known_flags &= ~lost;
  } else if (learnt != 0 && is_programs(code)) {
    flag_knowledge.note_clearing(learnt);
  }
}

void check_flags_known(const void* code, int flags) {
  if (Ambient* ambient = ambient_of(code)) ambient->note_flags_tested(flags);
}

// It has no way to report an error.
void check_main_knows(const void* code, int flags_not_set) {
  const int unknown = flags_not_set & flag_knowledge.unknown;
  if (unknown == 0 || !is_programs(code)) return;
  fmt::print(stderr,
             "tarn: fetestexcept can't tell whether a parallel loop raised {}. Call feclearexcept "
             "before that loop\n",
             name_of_flag(unknown));
  std::exit(EXIT_FAILURE);
}

// A system call reports EFAULT where a body's own write would fault, and be dealt with.
template <class Result>
Result checked_fill(const void* code, void* out, bool has_failed, Result result) {
  if (has_failed && errno == EFAULT && is_bodys(code)) {
    auto* first = static_cast<volatile char*>(out);
    *first = *first;
  }
  return result;
}

// Whether it is for the worker to answer. If not, the variable is not set.
bool check_variable(const void* code, const char* name) {
  if (!is_bodys(code) || std::strcmp(name, "TMPDIR") == 0) return true;
  if (caller_has_variable(name))
    refuse(
        "the body read the environment variable {}, which stays with main. Read it there and pass "
        "the value, or unset it there if a library reads it",
        name);
  return false;
}

// A path that leads nowhere here may well lead somewhere for main, unless it is the system's.
void check_path(const void* code, const char* path, bool has_failed) {
  if (Ambient* ambient = ambient_of(code)) ambient->note_file_use(path);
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
  if constexpr (std::is_pointer_v<Result>) {
    check_path(code, path, result == nullptr);
  } else {
    check_path(code, path, result < 0);
  }
  return result;
}

int opened(const void* code, const char* path, int descriptor) {
  if (Ambient* ambient = ambient_of(code)) ambient->note_opened(descriptor);
  return checked_path(code, path, descriptor);
}

// Null if it starts from a folder that has been checked already.
const char* from_working_folder(int folder, const char* path) {
  return folder == AT_FDCWD || (path != nullptr && path[0] == '/') ? path : nullptr;
}

void refuse_program(const void* code, const char* name) {
  if (is_bodys(code))
    refuse("the body called {}, but a worker can start no program. Run it from main", name);
}

}  // namespace

// Defines `name`, with `real` for the function that it hides and `caller` for where it returns to.
#define TARN_INTERPOSE(Result, name, parameters, ...)                              \
  Result interposed_##name parameters __asm__(#name);                              \
  Result interposed_##name parameters {                                            \
    static constinit std::atomic<void*> next = nullptr;                            \
    if (next == nullptr) next = dlsym(RTLD_NEXT, #name);                           \
    const auto real = reinterpret_cast<decltype(&interposed_##name)>(next.load()); \
    const void* const caller = __builtin_return_address(0);                        \
    __VA_ARGS__;                                                                   \
  }

#define TARN_RANDOM(Result, name, parameters, arguments) \
  TARN_INTERPOSE(Result, name, parameters, refuse_random(caller, #name "()"); return real arguments)

TARN_RANDOM(int, rand, (), ())
TARN_RANDOM(long, random, (), ())
TARN_RANDOM(double, drand48, (), ())
TARN_RANDOM(long, lrand48, (), ())
TARN_RANDOM(long, mrand48, (), ())
TARN_RANDOM(std::uint32_t, arc4random, (), ())
TARN_RANDOM(std::uint32_t, arc4random_uniform, (std::uint32_t limit), (limit))
TARN_RANDOM(void, arc4random_buf, (void* out, std::size_t size), (out, size))
TARN_RANDOM(int, getentropy, (void* out, std::size_t size), (out, size))
TARN_RANDOM(ssize_t, getrandom, (void* out, std::size_t size, unsigned flags), (out, size, flags))
TARN_INTERPOSE(unsigned, _ZNSt13random_device9_M_getvalEv, (void* device),
               refuse_random(caller, "std::random_device");
               return real(device))

#define TARN_CHANGE(Result, name, parameters, arguments) \
  TARN_INTERPOSE(Result, name, parameters, refuse_change(caller, #name); return real arguments)

TARN_CHANGE(int, setenv, (const char* name, const char* value, int replace), (name, value, replace))
TARN_CHANGE(int, putenv, (char* entry), (entry))
TARN_CHANGE(int, unsetenv, (const char* name), (name))
TARN_CHANGE(int, chdir, (const char* path), (path))
TARN_INTERPOSE(char*, setlocale, (int category, const char* name),
               if (name != nullptr) refuse_change(caller, "setlocale");
               return real(category, name))
TARN_INTERPOSE(char*, getenv, (const char* name),
               return check_variable(caller, name) ? real(name) : nullptr)
TARN_INTERPOSE(char*, secure_getenv, (const char* name),
               return check_variable(caller, name) ? real(name) : nullptr)

#define TARN_BUFFERED(Result, name, parameters, arguments)                                         \
  TARN_INTERPOSE(Result, name, parameters,                                                         \
                 if (Ambient* ambient = ambient_of(caller)) ambient->ask_for_serial(               \
                     "the body calls " #name ", whose buffer all threads share. Use " #name "_r"); \
                 return real arguments)

TARN_BUFFERED(std::tm*, gmtime, (const std::time_t* time), (time))
TARN_BUFFERED(std::tm*, localtime, (const std::time_t* time), (time))
TARN_BUFFERED(char*, ctime, (const std::time_t* time), (time))
TARN_BUFFERED(char*, asctime, (const std::tm* parts), (parts))
TARN_BUFFERED(char*, strtok, (char* text, const char* separators), (text, separators))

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
TARN_PATH(DIR*, opendir, (const char* path), (path))
TARN_PATH(int, access, (const char* path, int mode), (path, mode))
TARN_PATH(int, stat, (const char* path, void* facts), (path, facts))
TARN_PATH(int, stat64, (const char* path, void* facts), (path, facts))
TARN_PATH(int, lstat, (const char* path, void* facts), (path, facts))
TARN_PATH(int, lstat64, (const char* path, void* facts), (path, facts))
TARN_PATH(std::FILE*, freopen, (const char* path, const char* mode, std::FILE* file),
          (path, mode, file))
TARN_PATH(ssize_t, readlink, (const char* path, char* out, std::size_t size), (path, out, size))
TARN_INTERPOSE(int, system, (const char* command), refuse_program(caller, "system");
               return real(command))
TARN_INTERPOSE(std::FILE*, popen, (const char* command, const char* mode),
               refuse_program(caller, "popen");
               return real(command, mode))
// Before glibc 2.36, dlsym finds the first version of realpath, which can't allocate.
TARN_INTERPOSE(char*, realpath, (const char* path, char* out),
               return checked_path(caller, path,
                                   out != nullptr ? real(path, out) : canonicalize_file_name(path)))
TARN_INTERPOSE(char*, getcwd, (char* out, std::size_t size), check_path(caller, ".", false);
               return real(out, size))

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

#define TARN_FENV(name, parameters, arguments, learnt, lost)                    \
  TARN_INTERPOSE(int, name, parameters, hold_environment(caller, learnt, lost); \
                 return real arguments)

TARN_FENV(fesetround, (int mode), (mode), 0, 0)
TARN_FENV(fesetmode, (const femode_t* modes), (modes), 0, 0)
TARN_FENV(feenableexcept, (int flags), (flags), 0, 0)
TARN_FENV(fedisableexcept, (int flags), (flags), 0, 0)
TARN_FENV(feclearexcept, (int flags), (flags), flags, 0)
TARN_FENV(feholdexcept, (std::fenv_t * saved), (saved), FE_ALL_EXCEPT, 0)
TARN_FENV(fesetenv, (const std::fenv_t* saved), (saved), 0, FE_ALL_EXCEPT)
TARN_FENV(feupdateenv, (const std::fenv_t* saved), (saved), 0, FE_ALL_EXCEPT)
TARN_FENV(fesetexceptflag, (const std::fexcept_t* saved, int flags), (saved, flags), 0, flags)
TARN_INTERPOSE(int, fetestexcept, (int flags), check_flags_known(caller, flags);
               check_main_knows(caller, flags & ~real(flags)); return real(flags))
TARN_INTERPOSE(int, fegetexceptflag, (std::fexcept_t * saved, int flags),
               check_flags_known(caller, flags);
               return real(saved, flags))

TARN_INTERPOSE(int, pthread_create,
               (pthread_t * thread, const pthread_attr_t* options, void* (*start)(void*),
                void* argument),
               return start_thread(caller, start, argument, [&](ThreadMain main, void* given) {
                 return real(thread, options, main, given);
               }))

// As libgfortran does after an error in reading or writing.
TARN_INTERPOSE(void, exit, (int code),
               if (is_bodys(caller))
                   diagnostics::stop(fmt::format("the body called exit({})", code));
               real(code))

}  // namespace tarn::ambient
