#include "process_state/ambient/descriptors.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <aio.h>
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <stdio_ext.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdarg>
#include <cstdio>
#include <string_view>
#include <utility>

#include "process_state/ambient/ambient.hpp"
#include "process_state/ambient/deputy.hpp"
#include "process_state/globals/allocate.hpp"
#include "process_state/globals/linking.hpp"

// The C library's list of open streams, which has no header.
// NOLINTBEGIN(readability-identifier-naming,bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp)
extern "C" {
void _IO_list_lock();
void _IO_list_unlock();
std::FILE* _IO_iter_begin();
std::FILE* _IO_iter_next(std::FILE* file);
}
// NOLINTEND(readability-identifier-naming,bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp)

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
  kGivesNumber,  // Of a stream.
  kOpensPair,    // Into the argument that is marked `2`.
  kWraps,        // It returns a pointer.
  kCloses,
  kClosesStream,
  kControls,
  kMaps,
  kUnmaps
};

struct Calls {
  // `d` marks a descriptor, `a` an aiocb, `l` a list of those, and `p` a list of pollfd.
  std::string_view arguments;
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
    {"d", Effect::kNone,
     "bind connect listen epoll_wait epoll_pwait timerfd_settime timerfd_gettime"},
    {"d-d", Effect::kNone, "epoll_ctl"},
    {"-d", Effect::kNone, "symlinkat"},
    {"--d", Effect::kNone, "backtrace_symbols_fd"},
    {"a", Effect::kNone, "aio_read aio_read64 aio_write aio_write64"},
    {"-a", Effect::kNone, "aio_fsync aio_fsync64"},
    {"-l", Effect::kNone, "lio_listio lio_listio64"},
    {"p", Effect::kNone, "poll ppoll __poll_chk __ppoll_chk"},
    {"d", Effect::kOpens, "dup"},
    {"", Effect::kOpens, "memfd_create eventfd timerfd_create socket epoll_create epoll_create1"},
    {"", Effect::kOpensStream, "fopen fopen64 tmpfile tmpfile64"},
    {"", Effect::kOpensFolder, "opendir"},
    {"", Effect::kGivesNumber, "fileno fileno_unlocked dirfd"},
    {"2", Effect::kOpensPair, "pipe pipe2"},
    {"---2", Effect::kOpensPair, "socketpair"},
    {"d", Effect::kWraps, "fdopendir"},
    {"d", Effect::kCloses, "close"},
    {"", Effect::kClosesStream, "fclose"},
    {"d", Effect::kControls, "fcntl fcntl64"},
    {"----d", Effect::kMaps, "mmap mmap64"},
    {"", Effect::kUnmaps, "munmap"},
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

Descriptors::Identity identity_of(int descriptor) {
  struct stat file {};
  if (fstat(descriptor, &file) != 0 || !(S_ISREG(file.st_mode) || S_ISDIR(file.st_mode)))
    return std::nullopt;
  return std::pair(file.st_dev, file.st_ino);
}

bool may_use(int descriptor) {
  Descriptors* descriptors = Descriptors::current();
  return descriptors == nullptr || descriptors->check(descriptor);
}

// `count` is the next argument.
bool may_use(char mark, Word argument, Word count) {
  if (mark == 'd') return may_use(static_cast<int>(argument));
  if (argument == 0) return true;
  if (mark == 'a') return may_use(reinterpret_cast<const aiocb*>(argument)->aio_fildes);
  if (mark == 'l') {
    return std::ranges::all_of(
        std::span(reinterpret_cast<const Word*>(argument), std::max(static_cast<int>(count), 0)),
        [](Word request) { return may_use('a', request, 0); });
  }
  return mark != 'p' ||
         std::ranges::all_of(std::span(reinterpret_cast<const pollfd*>(argument), count),
                             [](const pollfd& entry) { return may_use(entry.fd); });
}

void note_effect(Descriptors& descriptors, const Calls& calls, const Arguments& arguments,
                 Word result) {
  const Kept kept;
  const auto number = static_cast<int>(result);
  const auto command = static_cast<int>(arguments[1]);
  globals::heap::Tally& tally = globals::heap::tally;
  switch (calls.effect) {
    case Effect::kControls:
      if (command != F_DUPFD && command != F_DUPFD_CLOEXEC) break;
      [[fallthrough]];
    case Effect::kOpens:
      if (number < 0) deputy::send_to_program();  // The program might have got one.
      return descriptors.note_opened(number);
    case Effect::kOpensStream:
      if (result != 0) descriptors.note_opened(fileno(reinterpret_cast<std::FILE*>(result)), true);
      break;
    case Effect::kOpensFolder:
      if (result != 0) descriptors.note_opened(dirfd(reinterpret_cast<DIR*>(result)), true);
      break;
    case Effect::kGivesNumber:
      return descriptors.note_number_given(number);
    case Effect::kOpensPair:
      for (int end = 0; number == 0 && end < 2; ++end)
        descriptors.note_opened(reinterpret_cast<int*>(arguments[calls.arguments.find('2')])[end]);
      break;
    case Effect::kMaps:
      if (result != -1 && tally.is_counting) tally.bytes += arguments[1];
      break;
    case Effect::kUnmaps:
      if (number == 0 && tally.is_counting)
        tally.bytes -= std::min<std::size_t>(tally.bytes, arguments[1]);
      break;
    case Effect::kCloses:
      return descriptors.note_closed(static_cast<int>(arguments[0]));
    default:
      break;
  }
}

// Nothing else may run meanwhile, or an interposed function that it calls would take `caller` for
// its own.
Word pass_on(Function real, const Arguments& arguments, const void* caller) {
  redirected_caller = caller;
  const Word result = std::apply(real, arguments);
  redirected_caller = nullptr;
  return result;
}

Word checked(const Watched& function, const Arguments& arguments, const void* caller) {
  Descriptors* descriptors = Descriptors::current();
  if (descriptors == nullptr) return pass_on(function.real, arguments, caller);
  const Calls& calls = *function.calls;
  const bool is_anonymous = calls.effect == Effect::kMaps && (arguments[3] & MAP_ANONYMOUS) != 0;
  for (std::size_t k = 0; k < calls.arguments.size() && !is_anonymous; ++k) {
    if (!may_use(calls.arguments[k], arguments[k], arguments[k + 1]))
      return calls.effect == Effect::kWraps ? 0 : -1;
  }
  if (calls.effect == Effect::kClosesStream) {
    const Kept kept;
    descriptors->note_closed(fileno(reinterpret_cast<std::FILE*>(arguments[0])));
  }
  const Word result = pass_on(function.real, arguments, caller);
  // Most of them return an int, and posix_fallocate its error.
  const int error = function.name.starts_with("posix_") ? static_cast<int>(result)
                    : static_cast<int>(result) == -1    ? errno
                                                        : 0;
  if (is_disk_fault(error) && calls.arguments.starts_with('d') &&
      static_cast<int>(arguments[0]) > STDERR_FILENO)
    descriptors->note_disk_fault(error);
  note_effect(*descriptors, calls, arguments, result);
  return result;
}

template <std::size_t kNumber>
Word entry(Word a, Word b, Word c, Word d, Word e, Word f) {
  return checked(watched()[kNumber], {a, b, c, d, e, f}, __builtin_return_address(0));
}

constexpr auto kEntries = []<std::size_t... kNumbers>(std::index_sequence<kNumbers...>) {
  return std::array<Function, sizeof...(kNumbers)>{entry<kNumbers>...};
}
(std::make_index_sequence<count_names()>());

// These have nothing to do with descriptors, paths or random numbers.
constexpr std::array kHarmlessSystemCalls{SYS_futex,
                                          SYS_gettid,
                                          SYS_getpid,
                                          SYS_getppid,
                                          SYS_getuid,
                                          SYS_geteuid,
                                          SYS_getgid,
                                          SYS_getegid,
                                          SYS_getcpu,
                                          SYS_uname,
                                          SYS_sysinfo,
                                          SYS_getrusage,
                                          SYS_times,
                                          SYS_prlimit64,
                                          SYS_prctl,
                                          SYS_sched_yield,
                                          SYS_sched_getaffinity,
                                          SYS_sched_setaffinity,
                                          SYS_clock_gettime,
                                          SYS_clock_getres,
                                          SYS_gettimeofday,
                                          SYS_nanosleep,
                                          SYS_clock_nanosleep,
                                          SYS_membarrier,
                                          SYS_get_mempolicy,
                                          SYS_set_mempolicy,
                                          SYS_mbind,
                                          SYS_move_pages,
                                          SYS_madvise,
                                          SYS_mprotect,
                                          SYS_munmap,
                                          SYS_mremap,
                                          SYS_msync,
                                          SYS_mincore,
                                          SYS_tgkill,
                                          SYS_rt_sigprocmask};

// For these the C library has a function with the same name and arguments.
#define TARN_CALL(name) \
  std::pair<Word, const char*> { SYS_##name, #name }
constexpr std::array kNamedSystemCalls{
#ifdef SYS_open
    TARN_CALL(open),
#endif
    TARN_CALL(openat),    TARN_CALL(close),      TARN_CALL(read),
    TARN_CALL(write),     TARN_CALL(pread64),    TARN_CALL(pwrite64),
    TARN_CALL(readv),     TARN_CALL(writev),     TARN_CALL(lseek),
    TARN_CALL(fstat),     TARN_CALL(statx),      TARN_CALL(fsync),
    TARN_CALL(ftruncate), TARN_CALL(getdents64), TARN_CALL(copy_file_range),
    TARN_CALL(renameat2), TARN_CALL(unlinkat),   TARN_CALL(memfd_create),
    TARN_CALL(pipe2),     TARN_CALL(mmap),       TARN_CALL(getrandom)};
#undef TARN_CALL

Word checked_syscall(Word number, Word a, Word b, Word c, Word d, Word e, Word f) {
  if (number == SYS_futex) deputy::note_synchronisation();
  if (Descriptors::current() == nullptr || std::ranges::count(kHarmlessSystemCalls, number) > 0)
    return syscall(number, a, b, c, d, e, f);
  const auto named =
      std::ranges::find(kNamedSystemCalls, number, &std::pair<Word, const char*>::first);
  if (named == kNamedSystemCalls.end()) {
    const Kept kept;
    refuse_from_body(
        fmt::format("the body called syscall({}), which may use what only main has. Call the C "
                    "library's function for it",
                    number));
    return -1;
  }
  const auto function = std::ranges::find(watched(), named->second, &Watched::name);
  const Arguments arguments{a, b, c, d, e, f};
  const void* const caller = __builtin_return_address(0);
  const Word result = function != watched().end()
                          ? checked(*function, arguments, caller)
                          : pass_on(reinterpret_cast<Function>(dlsym(RTLD_DEFAULT, named->second)),
                                    arguments, caller);
  // Some of them return an int, and leave the rest of the register undefined.
  const bool is_wide = number == SYS_lseek || number == SYS_mmap;
  return is_wide ? result : static_cast<int>(result);
}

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

Descriptors& Descriptors::of_this_thread() {
  thread_local Descriptors own;
  return own;
}

Descriptors* Descriptors::current() {
  return Ambient::current() != nullptr ? &of_this_thread() : inherited_descriptors();
}

void Descriptors::use(std::shared_ptr<Opened> opened, std::shared_ptr<FileLog> files,
                      std::shared_ptr<OwnFileUses> own_files) {
  const std::lock_guard lock(mutex_);
  opened_ = std::move(opened);
  files_ = std::move(files);
  own_files_ = std::move(own_files);
}

std::shared_ptr<OwnFileUses> Descriptors::own_files() {
  const std::lock_guard lock(mutex_);
  return own_files_;
}

void Descriptors::note_path(const char* path) {
  const Kept kept;
  std::unique_lock lock(mutex_);
  const std::shared_ptr<FileLog> files = files_;
  lock.unlock();
  if (files) files->note(path);
}

void Descriptors::note_opened(int descriptor, bool is_streams) {
  const Kept kept;
  const Identity identity = is_streams ? std::nullopt : identity_of(descriptor);
  const std::lock_guard lock(mutex_);
  opened_->insert_or_assign(descriptor, identity);
}

void Descriptors::note_number_given(int descriptor) {
  const std::lock_guard lock(mutex_);
  if (opened_->contains(descriptor)) opened_->at(descriptor) = identity_of(descriptor);
}

bool Descriptors::has_open_file() {
  const std::lock_guard lock(mutex_);
  return opened_ && std::ranges::any_of(*opened_, [](const auto& one) {
           return one.second && one.second == identity_of(one.first);
         });
}

bool Descriptors::has_any_open() {
  const std::lock_guard lock(mutex_);
  return opened_ && !opened_->empty();
}

void Descriptors::check_abandoned_streams() {
  if (!has_any_open() || own_files()->disk_fault() != 0) return;
  const Kept kept;
  _IO_list_lock();
  const absl::Cleanup at_end = _IO_list_unlock;
  const std::lock_guard lock(mutex_);
  for (std::FILE* file = _IO_iter_begin(); file != nullptr; file = _IO_iter_next(file)) {
    const int descriptor = fileno_unlocked(file);
    if (opened_->contains(descriptor) && ferror_unlocked(file) != 0 && __fwriting(file) != 0 &&
        identity_of(descriptor))
      own_files_->note_disk_fault(kDoubtfulFault);
  }
}

void Descriptors::note_closed(int descriptor) {
  const std::lock_guard lock(mutex_);
  opened_->erase(descriptor);
}

// A negative one is no descriptor, and what a body prints is passed on.
bool Descriptors::check(int descriptor) {
  if (descriptor < 0 || descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO) return true;
  if (const std::lock_guard lock(mutex_); opened_->contains(descriptor)) return true;
  refuse_from_body(descriptor == STDIN_FILENO
                       ? kReadInput
                       : "the body used a descriptor that it had not opened itself. Read or write "
                         "the file in main, and pass its contents as an argument or an array");
  errno = EBADF;
  return false;
}

void redirect_descriptor_calls() {
  std::map<globals::Address, globals::Address> checkers;
  const auto watch = [&](const char* name, auto* checker) {
    globals::redirect(name, checker);
    if (const void* real = dlsym(RTLD_DEFAULT, name))
      checkers[globals::address_of(real)] = reinterpret_cast<globals::Address>(checker);
  };
  for (std::size_t k = 0; k < kEntries.size(); ++k) watch(watched()[k].name.c_str(), kEntries[k]);
  watch("syscall", checked_syscall);
  watch("dprintf", checked_dprintf);
  watch("__dprintf_chk", fortified_dprintf);
  globals::redirect_pointers(checkers);  // As SQLite has a table of.
}

}  // namespace tarn::ambient
