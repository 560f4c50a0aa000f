#include "node/child.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <absl/strings/ascii.h>
#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/signal_set.hpp>

#include <array>
#include <csignal>
#include <set>

namespace tarn::node {
namespace {

constexpr std::size_t kLastWordsBytes = 2000;
constexpr std::size_t kPipeBytes = 65536;

// Set by adopt_orphans(), in a process with one loop: the children that have a Watch.
std::set<pid_t>* watched_children = nullptr;

// It stops at a child that has a Watch, which then calls it again.
void reap_orphans() {
  if (watched_children == nullptr) return;
  while (true) {
    siginfo_t ended{};
    if (::waitid(P_ALL, 0, &ended, WEXITED | WNOHANG | WNOWAIT) != 0 || ended.si_pid == 0 ||
        watched_children->contains(ended.si_pid) ||
        ::waitpid(ended.si_pid, nullptr, WNOHANG) != ended.si_pid)
      return;
  }
}

void await_orphans(const std::shared_ptr<asio::signal_set>& child_ended) {
  child_ended->async_wait([child_ended](std::error_code error, int) {
    if (error) return;
    reap_orphans();
    await_orphans(child_ended);
  });
}

// Lives for as long as one of its waits is pending.
class Watch : public std::enable_shared_from_this<Watch> {
 public:
  Watch(asio::io_context& context, int errors, std::function<void(const Ending&)> on_end)
      : child_ended_(context, SIGCHLD), errors_(context, errors), on_end_(std::move(on_end)) {
    errors_.non_blocking(true);
  }

  void start(pid_t pid) {
    pid_ = pid;
    if (watched_children != nullptr) watched_children->insert(pid);
    await_errors();
    await_end();
  }

 private:
  void await_errors() {
    errors_.async_wait(asio::posix::descriptor_base::wait_read,
                       [self = shared_from_this()](std::error_code error) {
                         if (!error && self->read_errors()) self->await_errors();
                       });
  }

  // False once the pipe has closed.
  bool read_errors() {
    std::array<char, kPipeBytes> bytes;
    std::error_code error;
    tail_.append(bytes.data(), errors_.read_some(asio::buffer(bytes), error));
    if (tail_.size() > kLastWordsBytes) tail_.erase(0, tail_.size() - kLastWordsBytes);
    return !error || error == asio::error::would_block;
  }

  void await_end() {
    child_ended_.async_wait([self = shared_from_this()](std::error_code error, int) {
      if (!error) self->reap();
    });
  }

  void reap() {
    int wait_status = 0;
    if (::waitpid(pid_, &wait_status, WNOHANG) != pid_) return await_end();
    if (watched_children != nullptr) watched_children->erase(pid_);
    reap_orphans();
    read_errors();
    errors_.close();
    on_end_({wait_status, std::string(absl::StripAsciiWhitespace(tail_))});
  }

  asio::signal_set child_ended_;
  asio::posix::stream_descriptor errors_;
  std::function<void(const Ending&)> on_end_;
  pid_t pid_ = 0;
  std::string tail_;
};

}  // namespace

void adopt_orphans(net::EventLoop& loop) {
  static std::set<pid_t> watched;
  watched_children = &watched;
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  await_orphans(std::make_shared<asio::signal_set>(loop.context(), SIGCHLD));
}

Result<pid_t> start_child(net::EventLoop& loop, os::Launch launch,
                          std::function<void(const Ending&)> on_end) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return os::system_fault(errno, "make a pipe");
  const os::Descriptor write_end(ends[1]);
  // Made first, so that it hears of a child that ends at once.
  const auto watch = std::make_shared<Watch>(loop.context(), ends[0], std::move(on_end));
  launch.descriptors.at(STDERR_FILENO) = write_end.get();
  auto pid = os::spawn(launch);
  if (pid.ok()) watch->start(*pid);
  return pid;
}

}  // namespace tarn::node
