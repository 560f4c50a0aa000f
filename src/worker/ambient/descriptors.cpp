#include "worker/ambient/descriptors.hpp"

#include <absl/strings/str_split.h>
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstdarg>
#include <cstdio>
#include <string_view>
#include <utility>

#include "worker/ambient/ambient.hpp"
#include "worker/globals/linking.hpp"

namespace tarn::ambient {

constinit thread_local const void* redirected_caller = nullptr;

namespace {

// Every argument and result of these functions is passed as a whole number is.
using Word = std::intptr_t;
using Arguments = std::array<Word, 6>;
using Function = Word (*)(Word, Word, Word, Word, Word, Word);

enum class Effect : std::uint8_t {
  kNone,
  kOpens,
  kOpensStream,
  kOpensFolder,
  kOpensPair,  // Into the argument that is marked `2`.
  kWraps,      // It returns a pointer.
  kCloses,
  kClosesStream,
  kControls,
  kMaps
};

struct Calls {
  std::string_view arguments;  // `d` marks a descriptor.
  Effect effect;
  std::string_view names;  // With spaces between.
};

// What opens a path is interposed, and notes its own descriptors.
constexpr std::array kCalls = std::to_array<Calls>({
    {"d", Effect::kNone,
     "read __read_chk pread pread64 __pread_chk __pread64_chk readv preadv preadv64 preadv2 "
     "preadv64v2 readahead write pwrite pwrite64 writev pwritev pwritev64 pwritev2 pwritev64v2 "
     "vdprintf __vdprintf_chk vmsplice lseek lseek64 fstat fstat64 fstatfs fstatfs64 fstatvfs "
     "fstatvfs64 fpathconf isatty ttyname_r ioctl flock lockf lockf64 fsync fdatasync syncfs "
     "sync_file_range ftruncate ftruncate64 fallocate fallocate64 posix_fallocate "
     "posix_fallocate64 posix_fadvise posix_fadvise64 fchmod fchown futimens futimes fgetxattr "
     "fsetxattr flistxattr fremovexattr getdents64 getdirentries getdirentries64 eventfd_read "
     "eventfd_write send sendto sendmsg sendmmsg recv __recv_chk recvfrom __recvfrom_chk recvmsg "
     "recvmmsg accept accept4 shutdown getsockopt setsockopt getsockname getpeername faccessat "
     "fstatat fstatat64 statx readlinkat mkdirat mknodat mkfifoat unlinkat fchmodat fchownat "
     "utimensat futimesat scandirat scandirat64 openat openat64 __openat_2 __openat64_2"},
    {"dd", Effect::kNone, "sendfile sendfile64 tee dup2 dup3"},
    {"d-d", Effect::kNone, "copy_file_range splice renameat renameat2 linkat"},
    {"-d", Effect::kNone, "symlinkat"},
    {"d", Effect::kOpens, "dup"},
    {"", Effect::kOpens, "memfd_create eventfd timerfd_create socket"},
    {"", Effect::kOpensStream, "fopen fopen64 tmpfile tmpfile64"},
    {"", Effect::kOpensFolder, "opendir"},
    {"2", Effect::kOpensPair, "pipe pipe2"},
    {"---2", Effect::kOpensPair, "socketpair"},
    {"d", Effect::kWraps, "fdopen fdopendir"},
    {"d", Effect::kCloses, "close"},
    {"", Effect::kClosesStream, "fclose"},
    {"d", Effect::kControls, "fcntl fcntl64"},
    {"----d", Effect::kMaps, "mmap mmap64"},
});

constexpr std::size_t count_names() {
  std::size_t count = 0;
  for (const Calls& calls : kCalls) count += std::ranges::count(calls.names, ' ') + 1;
  return count;
}

struct Watched {
  std::string name;
  const Calls* calls = nullptr;
  Function real = nullptr;
};

// A caller needs it too, if a body has left the address of such a function in a static.
const std::vector<Watched>& watched() {
  static const auto& kAll = *new std::vector<Watched>([] {
    std::vector<Watched> all;
    for (const Calls& calls : kCalls) {
      const std::vector<std::string> names = absl::StrSplit(std::string(calls.names), ' ');
      for (const std::string& name : names)
        all.push_back(
            {name, &calls, reinterpret_cast<Function>(dlsym(RTLD_DEFAULT, name.c_str()))});
    }
    return all;
  }());
  return kAll;
}

// A negative one is no descriptor, and what a body prints is passed on.
bool may_use(int descriptor) {
  Ambient* ambient = Ambient::current();
  if (ambient == nullptr || descriptor < 0 || descriptor == STDOUT_FILENO ||
      descriptor == STDERR_FILENO || ambient->has_opened(descriptor))
    return true;
  ambient->refuse(descriptor == STDIN_FILENO
                      ? kReadInput
                      : "the body used a descriptor that it had not opened itself. Read or write "
                        "the file in main, and pass its contents as an argument or an array");
  errno = EBADF;
  return false;
}

void note_effect(Ambient& ambient, const Calls& calls, const Arguments& arguments, Word result) {
  const Kept kept;
  const auto number = static_cast<int>(result);
  const auto command = static_cast<int>(arguments[1]);
  switch (calls.effect) {
    case Effect::kControls:
      if (command != F_DUPFD && command != F_DUPFD_CLOEXEC) break;
      [[fallthrough]];
    case Effect::kOpens:
      return ambient.note_opened(number);
    case Effect::kOpensStream:
      if (result != 0) ambient.note_opened(fileno(reinterpret_cast<std::FILE*>(result)));
      break;
    case Effect::kOpensFolder:
      if (result != 0) ambient.note_opened(dirfd(reinterpret_cast<DIR*>(result)));
      break;
    case Effect::kOpensPair:
      for (int end = 0; number == 0 && end < 2; ++end)
        ambient.note_opened(reinterpret_cast<int*>(arguments[calls.arguments.find('2')])[end]);
      break;
    case Effect::kCloses:
      return ambient.note_closed(static_cast<int>(arguments[0]));
    default:
      break;
  }
}

Word checked(const Watched& function, const Arguments& arguments) {
  Ambient* ambient = Ambient::current();
  if (ambient == nullptr) return std::apply(function.real, arguments);
  const Calls& calls = *function.calls;
  const bool is_anonymous = calls.effect == Effect::kMaps && (arguments[3] & MAP_ANONYMOUS) != 0;
  for (std::size_t k = 0; k < calls.arguments.size() && !is_anonymous; ++k) {
    if (calls.arguments[k] == 'd' && !may_use(static_cast<int>(arguments[k])))
      return calls.effect == Effect::kWraps ? 0 : -1;
  }
  if (calls.effect == Effect::kClosesStream) {
    const Kept kept;
    ambient->note_closed(fileno(reinterpret_cast<std::FILE*>(arguments[0])));
  }
  const Word result = std::apply(function.real, arguments);
  note_effect(*ambient, calls, arguments, result);
  return result;
}

template <std::size_t kNumber>
Word entry(Word a, Word b, Word c, Word d, Word e, Word f) {
  const Watched& function = watched()[kNumber];
  redirected_caller = __builtin_return_address(0);
  const Word result = checked(function, {a, b, c, d, e, f});
  redirected_caller = nullptr;
  return result;
}

constexpr auto kEntries = []<std::size_t... kNumbers>(std::index_sequence<kNumbers...>) {
  return std::array<Function, sizeof...(kNumbers)>{entry<kNumbers>...};
}
(std::make_index_sequence<count_names()>());

int checked_dprintf(int descriptor, const char* format, ...) {
  std::va_list rest;
  va_start(rest, format);
  const int length = may_use(descriptor) ? vdprintf(descriptor, format, rest) : -1;
  va_end(rest);
  return length;
}

int fortified_dprintf(int descriptor, int /*level*/, const char* format, ...) {
  std::va_list rest;
  va_start(rest, format);
  const int length = may_use(descriptor) ? vdprintf(descriptor, format, rest) : -1;
  va_end(rest);
  return length;
}

}  // namespace

void redirect_descriptor_calls() {
  for (std::size_t k = 0; k < kEntries.size(); ++k)
    globals::redirect(watched()[k].name, kEntries[k]);
  globals::redirect("dprintf", checked_dprintf);
  globals::redirect("__dprintf_chk", fortified_dprintf);
}

}  // namespace tarn::ambient
