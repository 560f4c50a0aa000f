#include "node/lender.hpp"

#include <fcntl.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <climits>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/os/passing.hpp"
#include "node/confinement.hpp"
#include "node/lent_files.hpp"
#include "node/lent_proc.hpp"

namespace tarn::node {
namespace {

struct OpenCall {
  pid_t thread = 0;
  int folder = AT_FDCWD;
  std::uint64_t path_address = 0;
  int flags = 0;
};

OpenCall open_call_of(const seccomp_notif& notice) {
  const auto thread = static_cast<pid_t>(notice.pid);
  const auto& arguments = notice.data.args;
  if (notice.data.nr != SYS_openat)
    return {thread, AT_FDCWD, arguments[0], static_cast<int>(arguments[1])};
  return {thread, static_cast<int>(arguments[0]), arguments[1], static_cast<int>(arguments[2])};
}

void warn_of_no_loans(const char* cause) {
  static std::once_flag warned;
  std::call_once(warned, [&] {
    spdlog::warn(
        "only the operator's workers can start, and only with --one-user, as {}. They can read "
        "backups",
        cause);
  });
}

using PathText = std::array<char, PATH_MAX + 1>;

// False if the node may not. A bad address leaves `path` as it is.
bool read_path(const OpenCall& call, PathText& path) {
  const iovec ours{path.data(), PATH_MAX};
  const iovec theirs{reinterpret_cast<void*>(call.path_address), PATH_MAX};
  if (::process_vm_readv(call.thread, &ours, 1, &theirs, 1, 0) >= 0 || errno != EPERM) return true;
  warn_of_no_loans("this node may not read their memory. kernel.yama.ptrace_scope must be 0 or 1");
  return false;
}

// The node's own descriptors are not meant. What the worker's lead to is judged as any path is.
std::string past_descriptor(pid_t thread, const std::string& path) {
  for (const std::string_view start : {"/dev/fd/", "/proc/self/fd/"}) {
    if (!path.starts_with(start)) continue;
    const std::size_t end = std::min(path.find('/', start.size()), path.size());
    const std::string number = path.substr(start.size(), end - start.size());
    std::error_code closed;
    const auto file =
        std::filesystem::read_symlink(fmt::format("/proc/{}/fd/{}", thread, number), closed);
    if (file.is_absolute()) return file.native() + path.substr(end);
  }
  return path;
}

os::Descriptor open_for(const OpenCall& call, const LentFiles& files) {
  PathText text{};
  if ((call.flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL) || !read_path(call, text)) return {};
  const std::string path = past_descriptor(call.thread, text.data());
  if (files.is_trusted() && path.starts_with("/proc/")) return {};
  const auto open_from = [&](int folder) {
    os::Descriptor file = files.open(folder, path.c_str(), call.flags);
    if (file || files.is_trusted()) return file;
    return open_in_proc(call.thread, folder, path, call.flags);
  };
  if (path.starts_with('/')) return open_from(AT_FDCWD);
  const std::string start = call.folder == AT_FDCWD ? "cwd" : fmt::format("fd/{}", call.folder);
  const auto folder = os::open(fmt::format("/proc/{}/{}", call.thread, start), O_PATH);
  return folder.ok() ? open_from(folder->get()) : os::Descriptor();
}

// Linux gives EINTR if the node is paused while this waits for the listener's lock, though no
// signal has a handler here.
int tell(int listener, unsigned long request, const void* message) {
  int result = 0;
  do {
    result = ::ioctl(listener, request, message);
  } while (result < 0 && errno == EINTR);
  return result;
}

// A body would take its node's lack of descriptors for a refusal. So it waits, and if the lack
// lasts, its worker is lost as if the machine had failed.
os::Descriptor open_when_able(int listener, pid_t worker, const seccomp_notif& notice,
                              const LentFiles& files) {
  constexpr int kMostTries = 200;
  for (int tries = 1;; ++tries) {
    errno = 0;
    os::Descriptor file = open_for(open_call_of(notice), files);
    if (file || (errno != EMFILE && errno != ENFILE) ||
        tell(listener, SECCOMP_IOCTL_NOTIF_ID_VALID, &notice.id) != 0)
      return file;
    if (tries == kMostTries) ::kill(worker, SIGKILL);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

// A call for a file that is not lent goes on in the worker, where Landlock judges it. So a worker
// gains nothing by changing the path meanwhile.
void answer_open(int listener, pid_t worker, const seccomp_notif& notice, const LentFiles& files) {
  const OpenCall call = open_call_of(notice);
  seccomp_notif_resp response{.id = notice.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  if (const os::Descriptor file = open_when_able(listener, worker, notice, files)) {
    // Linux 5.13 can't add the file and answer in one call.
    const seccomp_notif_addfd loan{.id = notice.id,
                                   .srcfd = static_cast<unsigned>(file.get()),
                                   .newfd_flags = static_cast<unsigned>(call.flags & O_CLOEXEC)};
    const int lent = tell(listener, SECCOMP_IOCTL_NOTIF_ADDFD, &loan);
    response = {.id = notice.id, .val = lent, .error = lent < 0 ? -errno : 0};
  }
  tell(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
}

// Its threads take turns to listen, so that a slow file holds up no other.
class Lender : public std::enable_shared_from_this<Lender> {
 public:
  Lender(os::Descriptor listener, pid_t worker, LentFiles files)
      : listener_(std::move(listener)), worker_(worker), files_(std::move(files)) {}

  void serve() {
    while (const std::optional<seccomp_notif> notice = take_notice()) {
      answer_open(listener_.get(), worker_, *notice, files_);
      --busy_;
    }
  }

 private:
  static constexpr int kMostThreads = 16;
  static constexpr int kSpareThreadLastsMs = 500;

  // Nothing once the worker has ended, or this thread is no longer needed.
  std::optional<seccomp_notif> take_notice() {
    const std::lock_guard turn(mutex_);
    pollfd ready{.fd = listener_.get(), .events = POLLIN};
    while (true) {
      const int events = ::poll(&ready, 1, threads_ > 1 ? kSpareThreadLastsMs : -1);
      const bool is_spare = events == 0 && threads_ - busy_ > 1;
      if (is_spare || (events > 0 && (ready.revents & POLLHUP) != 0)) break;
      seccomp_notif notice{};
      if ((ready.revents & POLLIN) == 0 ||
          ::ioctl(ready.fd, SECCOMP_IOCTL_NOTIF_RECV, &notice) != 0)
        continue;
      if (++busy_ == threads_ && threads_ < kMostThreads) add_thread();
      return notice;
    }
    --threads_;
    return std::nullopt;
  }

  void add_thread() {
    try {
      std::thread(&Lender::serve, shared_from_this()).detach();
      ++threads_;
    } catch (const std::system_error& error) {
      spdlog::debug("a worker's opens wait for each other: {}", error.what());
    }
  }

  const os::Descriptor listener_;
  const pid_t worker_;
  const LentFiles files_;
  std::mutex mutex_;
  int threads_ = 1;
  std::atomic<int> busy_ = 0;
};

void lend(os::Descriptor socket, Loan loan) {
  sigset_t all;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  LentFiles files(std::move(loan));
  // A node of root could otherwise open every account's private files.
  if (!drop_privileges().ok()) return;
  os::Descriptor listener;
  pid_t worker = 0;
  if (os::receive_descriptor(socket.get(), listener,
                             std::as_writable_bytes(std::span(&worker, 1))) > 0 &&
      !listener)
    warn_of_no_loans("this node runs under another seccomp listener, or is out of descriptors");
  if (!listener) return;
  PathText unused{};
  const char lends = read_path({worker}, unused) ? 1 : 0;
  if (::send(socket.get(), &lends, 1, MSG_NOSIGNAL) < 0) return;
  socket = {};
  std::make_shared<Lender>(std::move(listener), worker, std::move(files))->serve();
}

}  // namespace

Result<os::Descriptor> start_lender(Loan loan) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return os::system_fault(errno, "make a worker's socket");
  os::Descriptor theirs(ends[1]);
  try {
    std::thread(lend, os::Descriptor(ends[0]), std::move(loan)).detach();
  } catch (const std::system_error& error) {
    return os::system_fault(error.code().value(), "start a thread for a worker");
  }
  return theirs;
}

}  // namespace tarn::node
