#include "node/confinement.hpp"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/fs.h>
#include <linux/landlock.h>
#include <linux/openat2.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <memory>

#include "base/os/passing.hpp"
#include "node/refusals.hpp"
#include "node/worker_ends.hpp"

namespace tarn::node {
namespace {

// Landlock's first version governs all of these. What later versions added is denied by the system
// call filter instead, so that every kernel since 5.13 gives the same walls.
constexpr std::uint64_t kGoverned = (LANDLOCK_ACCESS_FS_MAKE_SYM << 1) - 1;
constexpr std::uint64_t kForFiles =
    LANDLOCK_ACCESS_FS_EXECUTE | LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_WRITE_FILE;
constexpr std::uint64_t kRead =
    LANDLOCK_ACCESS_FS_EXECUTE | LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_READ_DIR;
constexpr std::uint64_t kWrite = LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_READ_DIR |
                                 LANDLOCK_ACCESS_FS_WRITE_FILE | LANDLOCK_ACCESS_FS_MAKE_REG |
                                 LANDLOCK_ACCESS_FS_REMOVE_FILE | LANDLOCK_ACCESS_FS_MAKE_DIR |
                                 LANDLOCK_ACCESS_FS_REMOVE_DIR;
// LANDLOCK_ACCESS_FS_REFER. Rules that leave it out deny it everywhere.
constexpr std::uint64_t kMove = LANDLOCK_ACCESS_FS_MAKE_SYM << 1;

// Allowed with any arguments. A name that this processor lacks is skipped.
constexpr std::string_view kAllowedCalls =
    // Memory.
    "brk mmap mremap munmap mprotect madvise mincore msync mlock munlock membarrier get_mempolicy "
    "set_mempolicy mbind mlock2 mlockall munlockall pkey_alloc pkey_free pkey_mprotect "
    // Threads and time.
    "futex set_robust_list set_tid_address rseq arch_prctl exit exit_group sched_yield getcpu "
    "sched_getaffinity sched_getparam sched_getscheduler sched_get_priority_min "
    "sched_get_priority_max getpriority nanosleep clock_nanosleep clock_gettime clock_getres "
    "gettimeofday time times getrusage alarm setitimer getitimer timer_create timer_settime "
    "timer_gettime timer_getoverrun timer_delete futex_waitv "
    "sched_getattr sched_rr_get_interval "
    // Signals that it receives.
    "rt_sigaction rt_sigprocmask rt_sigreturn rt_sigpending rt_sigsuspend rt_sigtimedwait "
    "sigaltstack pause restart_syscall signalfd signalfd4 "
    // Its own facts and settings.
    "getpid gettid getppid getuid geteuid getgid getegid getresuid getresgid getgroups getrlimit "
    "uname sysinfo getrandom getcwd getpgrp getpgid getsid setrlimit umask fchdir wait4 waitid "
    // Descriptors that it has.
    "read readv pread64 preadv preadv2 write writev pwrite64 pwritev pwritev2 lseek close dup dup2 "
    "dup3 pipe pipe2 fstat fstatfs fsync fdatasync sync_file_range ftruncate fallocate fadvise64 "
    "flock getdents64 poll ppoll select pselect6 epoll_create epoll_create1 epoll_ctl epoll_wait "
    "epoll_pwait eventfd eventfd2 timerfd_create timerfd_settime timerfd_gettime "
    "recvfrom recvmsg shutdown getsockopt getsockname getpeername recvmmsg epoll_pwait2 "
    "sendfile copy_file_range splice tee readahead close_range fgetxattr flistxattr "
    // Paths: these either change nothing, or are governed by Landlock.
    "stat lstat newfstatat statx statfs access faccessat faccessat2 readlink readlinkat chdir "
    "mkdir mkdirat rmdir unlink unlinkat rename renameat creat execve";

// Which argument has the flags.
constexpr std::array kFlagsOfOpens{std::pair{"open", 1U}, std::pair{"openat", 2U}};

using Bpf = std::vector<sock_filter>;

class Filter {
 public:
  explicit Filter(std::uint32_t otherwise) : context_(seccomp_init(otherwise), seccomp_release) {}

  void allow(const std::string& call, std::initializer_list<scmp_arg_cmp> conditions = {}) {
    add(SCMP_ACT_ALLOW, call, conditions);
  }

  void add(std::uint32_t action, const std::string& call,
           std::initializer_list<scmp_arg_cmp> conditions = {}) {
    const int number = seccomp_syscall_resolve_name(call.c_str());
    if (number < 0 || error_ != 0) return;
    error_ = seccomp_rule_add_array(context_.get(), action, number, conditions.size(),
                                    conditions.begin());
  }

  // Empty, with errno set, if it could not be made.
  Bpf code() {
    std::array<int, 2> ends{};  // A limit on the size of files would bind one in memory too.
    if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return {};
    const os::Descriptor from(ends[0]);
    const os::Descriptor to(ends[1]);
    if (error_ == 0) error_ = seccomp_export_bpf(context_.get(), to.get());
    if (error_ != 0) return errno = -error_, Bpf{};
    Bpf code(BPF_MAXINSNS);
    const ssize_t bytes = ::read(from.get(), code.data(), code.size() * sizeof code[0]);
    code.resize(std::max(bytes, 0L) / sizeof code[0]);
    return code;
  }

 private:
  std::unique_ptr<void, void (*)(void*)> context_;
  int error_ = 0;
};

// Gives what seccomp(2) does.
int load(Bpf code, std::uint64_t flags = 0) {
  if (code.empty()) return -1;
  const sock_fprog program{static_cast<std::uint16_t>(code.size()), code.data()};
  return static_cast<int>(::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program));
}

Status write_filter(int file, const Bpf& code) {
  if (!code.empty() && ::write(file, code.data(), code.size() * sizeof code[0]) > 0) return {};
  return os::system_fault(errno, "write a filter");
}

Bpf with_traps(Bpf code) {
  for (sock_filter& step : code)
    if (step.code == (BPF_RET | BPF_K) && step.k == SCMP_ACT_ERRNO(EPERM)) step.k = SCMP_ACT_TRAP;
  return code;
}

scmp_arg_cmp has_bits(unsigned argument, std::uint64_t mask, std::uint64_t bits) {
  return {argument, SCMP_CMP_MASKED_EQ, mask, bits};
}

// For arguments of type int, whose upper half the kernel ignores.
scmp_arg_cmp equals(unsigned argument, std::uint32_t value) {
  return has_bits(argument, 0xffffffff, value);
}

void on_own_signal(Filter& filter, int signal, std::uint32_t action) {
  for (const auto& [call, position] : {std::pair{"kill", 1U},
                                       {"tgkill", 2U},
                                       {"rt_sigqueueinfo", 1U},
                                       {"rt_tgsigqueueinfo", 2U}}) {
    filter.add(action, call, {equals(0, ::getpid()), equals(position, signal)});
  }
}

// The worker has the node's user ID, so each call that names a process is held to its own.
void allow_calls_on_itself(Filter& filter) {
  for (int signal = 0; signal < NSIG; ++signal) {
    // It ends by SIGSYS instead, so that its node can tell who is to blame.
    const bool is_outsiders = std::ranges::count(kOutsidersSignals, signal) > 0;
    on_own_signal(filter, signal, is_outsiders ? SCMP_ACT_KILL_PROCESS : SCMP_ACT_ALLOW);
  }
  for (const char* call :
       {"prlimit64", "sched_setaffinity", "sched_setscheduler", "sched_setparam"}) {
    filter.allow(call, {equals(0, 0)});
  }
  filter.allow("setpriority", {equals(0, PRIO_PROCESS), equals(1, 0)});
  for (const int option : {PR_SET_NAME, PR_GET_NAME, PR_SET_TIMERSLACK, PR_GET_TIMERSLACK,
                           PR_SET_VMA, PR_SET_THP_DISABLE, PR_GET_THP_DISABLE, PR_GET_DUMPABLE,
                           PR_GET_SECCOMP, PR_SET_SECCOMP, PR_CAPBSET_READ}) {
    filter.allow("prctl", {equals(0, option)});
  }
}

// The only calls that fail unnoticed. Whoever makes one has another way, or needs none.
void answer_probes(Filter& filter) {
  // A filter can't see the flags of the first two. The C library then uses clone and openat.
  for (const char* call : {"clone3", "openat2", "io_uring_setup"})
    filter.add(SCMP_ACT_ERRNO(ENOSYS), call);
  // As the C library asks a daemon for users' names, before it reads /etc/passwd.
  filter.add(SCMP_ACT_ERRNO(EACCES), "socket",
             {equals(0, AF_UNIX), equals(1, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK)});
  filter.add(SCMP_ACT_ERRNO(EOPNOTSUPP), "ioctl", {equals(1, FICLONE)});
  filter.add(SCMP_ACT_ERRNO(EOPNOTSUPP), "listxattr");  // As netCDF-C does with every file.
  // A filter can't tell its threads from others'. Where one runs changes no answer.
  filter.add(SCMP_ACT_ERRNO(0), "sched_setaffinity", {{0, SCMP_CMP_NE, 0, 0}});
}

// Only as the C library's fork() does it: with no new namespace, and no other parent.
void allow_forks(Filter& filter) {
  filter.allow("clone", {equals(0, CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID | SIGCHLD)});
}

// With MSG_FASTOPEN, a TCP socket that the node has handed over could be connected elsewhere.
void allow_sending(Filter& filter) {
  filter.allow("sendmsg", {has_bits(2, MSG_FASTOPEN, 0)});
  filter.allow("sendto", {has_bits(3, MSG_FASTOPEN, 0)});
  // Python's asyncio wakes itself through a pair. Unlike datagrams, a stream can't go elsewhere.
  filter.allow("socketpair", {equals(0, AF_UNIX), has_bits(1, 0xf, SOCK_STREAM)});
}

void allow_file_control(Filter& filter) {
  // Older Landlock lets a file that may only be read be truncated as it is opened.
  for (const auto& [call, flags] : kFlagsOfOpens) {
    filter.allow(call, {has_bits(flags, O_TRUNC, 0)});
    filter.allow(call, {has_bits(flags, O_ACCMODE, O_WRONLY)});
    filter.allow(call, {has_bits(flags, O_ACCMODE, O_RDWR)});
  }
  for (const int command :
       {F_GETFD, F_SETFD, F_GETFL, F_SETFL, F_DUPFD, F_DUPFD_CLOEXEC, F_GETLK, F_SETLK, F_SETLKW,
        F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_GETPIPE_SZ, F_GET_SEALS}) {
    filter.allow("fcntl", {equals(1, command)});
  }
  filter.allow("renameat2", {has_bits(4, ~std::uint32_t{RENAME_NOREPLACE}, 0)});
  constexpr int kTcgets2 = static_cast<int>(0x802c542a);  // Its header clashes with <termios.h>.
  for (const int request : {FIONBIO, FIONREAD, FIOCLEX, FIONCLEX, TCGETS, kTcgets2, TIOCGWINSZ})
    filter.allow("ioctl", {equals(1, request)});
}

// A rule that can't be added leaves its path denied.
void add_rule(const os::Descriptor& ruleset, const os::Descriptor& file, std::uint64_t access) {
  const landlock_path_beneath_attr rule{access, file.get()};
  ::syscall(SYS_landlock_add_rule, ruleset.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0);
}

// A link gets no rule: its target's decides.
void allow_path(const os::Descriptor& ruleset, const os::Path& path, std::uint64_t access) {
  const auto opened = os::open(path, O_PATH | O_NOFOLLOW);
  struct stat facts {};
  if (!opened.ok() || ::fstat(opened->get(), &facts) != 0 || S_ISLNK(facts.st_mode)) return;
  add_rule(ruleset, *opened, S_ISDIR(facts.st_mode) ? access : access & kForFiles);
}

// Landlock has no exceptions, so a folder that holds something hidden is allowed entry by entry.
void allow_reading(const os::Descriptor& ruleset, const os::Path& path,
                   const std::vector<os::Path>& hidden) {
  const auto is_inside = [&](const os::Path& secret) { return is_above(path, secret); };
  if (std::ranges::none_of(hidden, is_inside)) return allow_path(ruleset, path, kRead);
  if (std::ranges::count(hidden, path) > 0) return;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; entry != end;
       entry.increment(error)) {
    allow_reading(ruleset, entry->path(), hidden);
  }
}

void allow_filling(const os::Descriptor& ruleset, const os::Path& folder,
                   const std::vector<os::Path>& hidden) {
  const auto meets = [&](const os::Path& secret) {
    return is_above(folder, secret) || is_above(secret, folder);
  };
  if (std::ranges::any_of(hidden, meets)) return;
  const open_how how{.flags = O_PATH | O_DIRECTORY, .resolve = RESOLVE_NO_SYMLINKS};
  const os::Descriptor held(
      static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, folder.c_str(), &how, sizeof how)));
  add_rule(ruleset, held, LANDLOCK_ACCESS_FS_WRITE_FILE);
}

}  // namespace

std::vector<os::Path> without_links(std::vector<os::Path> paths) {
  for (os::Path& path : paths) {
    std::error_code error;
    const os::Path real = std::filesystem::weakly_canonical(os::absolute(path), error);
    if (!error) path = real.has_filename() ? real : real.parent_path();
  }
  return paths;
}

bool is_above(const os::Path& folder, const os::Path& path) {
  return std::mismatch(folder.begin(), folder.end(), path.begin(), path.end()).first ==
         folder.end();
}

Status check_confinement() {
  if (::syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION) < 1) {
    return fault(Code::kDenied,
                 "this system has no Landlock, which needs Linux 5.13 or later with 'landlock' "
                 "in /sys/kernel/security/lsm");
  }
  // Level 5 is the first with notifications.
  if (seccomp_api_get() < 5) return fault(Code::kDenied, "this system has no seccomp filters");
  return {};
}

// Also keeps a worker of root from getting its capabilities back when it starts its program.
Status drop_privileges() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  __user_cap_data_struct none[_LINUX_CAPABILITY_U32S_3]{};
  if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 || ::syscall(SYS_capset, &header, none) != 0) {
    return os::system_fault(errno, "drop privileges");
  }
  return {};
}

Status restrict_system_calls(Confined process) {
  if (Status dropped = drop_privileges(); !dropped.ok()) return dropped;
  Filter filter(SCMP_ACT_ERRNO(EPERM));
  for (const auto call : absl::StrSplit(std::string(kAllowedCalls), ' ')) {
    filter.allow(std::string(call));
  }
  allow_calls_on_itself(filter);
  // Threads, but no processes, which could outlive the worker.
  filter.allow("clone", {has_bits(0, CLONE_THREAD, CLONE_THREAD)});
  allow_sending(filter);
  allow_file_control(filter);
  answer_probes(filter);
  if (process == Confined::kInterpreter) allow_forks(filter);
  const Bpf code = filter.code();
  if (process == Confined::kWorker) {
    std::array<int, 2> ends{};
    if (::pipe2(ends.data(), O_CLOEXEC) != 0 || ::dup2(ends[0], kTrapFilter) < 0)
      return os::system_fault(errno, "make a pipe");
    if (Status written = write_filter(ends[1], with_traps(code)); !written.ok()) return written;
  }
  if (load(process == Confined::kInterpreter ? with_traps(code) : code) == 0) return {};
  return os::system_fault(errno, "filter system calls");
}

Status write_filter_against_forks(int file) {
  Filter filter(SCMP_ACT_ALLOW);
  filter.add(SCMP_ACT_TRAP, "clone", {has_bits(0, CLONE_THREAD, 0)});
  return write_filter(file, filter.code());
}

Status mark_own_signals() {
  if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0)
    return os::system_fault(errno, "forgo privileges");
  Filter filter(SCMP_ACT_ALLOW);
  for (const int signal : kOutsidersSignals) on_own_signal(filter, signal, SCMP_ACT_KILL_PROCESS);
  return load(filter.code()) == 0 ? Status{} : os::system_fault(errno, "filter signals");
}

Result<bool> refer_opens(os::Descriptor lender) {
  if (Status dropped = drop_privileges(); !dropped.ok()) return dropped;
  Filter filter(SCMP_ACT_ALLOW);
  for (const auto& [call, flags] : kFlagsOfOpens) {
    filter.add(SCMP_ACT_NOTIFY, call, {has_bits(flags, O_ACCMODE | O_TRUNC | O_PATH, O_RDONLY)});
  }
  // From Linux 5.19, no signal need interrupt a call that the listener has taken up.
  const Bpf code = filter.code();
  int listener =
      load(code, SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV);
  if (listener < 0 && errno == EINVAL) listener = load(code, SECCOMP_FILTER_FLAG_NEW_LISTENER);
  // A process can have only one listener, and some containers have theirs. A bare note says so.
  if (listener < 0 && errno == EBUSY && ::write(lender.get(), "", 1) == 1) return false;
  if (listener < 0) return os::system_fault(errno, "filter opens");
  // The worker keeps it, though it may not use it. Otherwise its opens would fail as its node dies,
  // and a body could take that for a missing file.
  const pid_t self = ::getpid();
  if (::fcntl(listener, F_SETFD, 0) != 0 ||
      !os::send_descriptor(lender.get(), listener, std::as_bytes(std::span(&self, 1))))
    return os::system_fault(errno, "reach the node");
  if (char lends = 0; ::read(lender.get(), &lends, 1) > 0) return lends != 0;
  return fault(Code::kIo, "its node can't open files for it, and may be out of descriptors");
}

Status restrict_files(const FileRules& rules) {
  const bool allows_moves = rules.allows_moves && ::syscall(SYS_landlock_create_ruleset, nullptr, 0,
                                                            LANDLOCK_CREATE_RULESET_VERSION) > 1;
  const std::uint64_t moving = allows_moves ? kMove : 0;
  const landlock_ruleset_attr governed{kGoverned | moving};
  const os::Descriptor ruleset(
      static_cast<int>(::syscall(SYS_landlock_create_ruleset, &governed, sizeof governed, 0)));
  if (!ruleset) return os::system_fault(errno, "make Landlock rules");
  for (const os::Path& path : rules.readable) allow_reading(ruleset, path, rules.hidden);
  for (const os::Path& path : rules.writable) allow_path(ruleset, path, kWrite | moving);
  for (const os::Path& path : rules.fillable) allow_filling(ruleset, path, rules.hidden);
  for (const os::Descriptor* file : {&rules.loader, &rules.program}) {
    if (struct stat facts{}; ::fstat(file->get(), &facts) == 0 && S_ISREG(facts.st_mode))
      add_rule(ruleset, *file, kRead & kForFiles);
  }
  if (Status dropped = drop_privileges(); !dropped.ok()) return dropped;
  if (::syscall(SYS_landlock_restrict_self, ruleset.get(), 0) != 0) {
    return os::system_fault(errno, "apply Landlock rules");
  }
  return {};
}

}  // namespace tarn::node
