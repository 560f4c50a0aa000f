#include "caller/library/interpreters.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <sysexits.h>
#include <unistd.h>

#include <absl/strings/ascii.h>

#include <condition_variable>
#include <csignal>

#include "base/os/passing.hpp"
#include "base/os/process.hpp"
#include "caller/library/body_boxes.hpp"
#include "caller/library/task_notes.hpp"
#include "node/keeper.hpp"
#include "tarn/error.hpp"
#include "worker/diagnostics/output.hpp"
#include "worker/execute/thread_scheduler.hpp"

namespace tarn::library {
namespace {

constexpr auto kBetweenLooks = std::chrono::milliseconds(20);
// Python with xarray, a few chunks, and the blocks that they come from.
constexpr std::size_t kMemoryForInterpreter = std::size_t{512} << 20;
constexpr std::size_t kSharedBytesKept = std::size_t{128} << 20;
// NumPy makes its temporaries sooner than blocks can leave, so room is made for them beforehand.
constexpr std::size_t kCopiesExpected = 7;
constexpr std::size_t kMostBytesExpected = std::size_t{256} << 20;
constexpr std::size_t kLastWordsKept = 2000;
constexpr int kForkWasKilled = 128 + SIGKILL;

[[noreturn]] void end_with(const char* interpreter) {
  const std::string why =
      fmt::format("its {} was killed, perhaps for want of memory\n", interpreter);
  ::syscall(SYS_write, STDERR_FILENO, why.data(), why.size());
  ::syscall(SYS_exit_group, 1);
  std::abort();
}

// The step is replayed without this node, as if its disk were full.
[[noreturn]] void leave_to_other_nodes(int error, std::string_view action) {
  worker::ThreadScheduler::current().launch().give_up(
      {Code::kCannotSpill, os::system_fault(error, action).message});
  throw LaunchIsOver();
}

}  // namespace

class Interpreter::Process {
 public:
  explicit Process(const std::string& command) : is_for_files_(command == node::kFileCommand) {
    const int keeper = is_for_files_ ? node::kFileKeeperSocket : node::kKeeperSocket;
    static std::mutex turn;
    const std::lock_guard lock(turn);
    if (::send(keeper, command.data(), command.size(), MSG_NOSIGNAL) < 0) end_with(name());
    for (os::Descriptor& end : ends_) {
      const auto note = std::as_writable_bytes(std::span(&pid_, 1));
      ssize_t size = 0;
      do size = os::receive_descriptor(keeper, end, note);
      while (size < 0 && errno == EINTR);
      if (size <= 0) end_with(name());
      if (!end) leave_to_other_nodes(pid_, fmt::format("start {} on a node", name()));
    }
    void* memory = ::mmap(nullptr, node::kSharedBytes, PROT_READ | PROT_WRITE, MAP_SHARED,
                          ends_[node::kSharedMemory].get(), 0);
    if (memory == MAP_FAILED) leave_to_other_nodes(errno, "share memory with a process on a node");
    shared_ = {static_cast<std::byte*>(memory), node::kSharedBytes};
  }
  Process(const Process&) = delete;
  ~Process() {
    ::munmap(shared_.data(), shared_.size());
    workspace::interpreters_bytes -= counted_bytes_;
  }

  std::span<std::byte> shared() const { return shared_; }

  // Its bundle has values of this size at once.
  void expect(std::size_t bytes) {
    const std::size_t more = std::min(kCopiesExpected * bytes, kMostBytesExpected);
    if (bare_bytes_ == 0) bare_bytes_ = os::private_memory(pid_);
    expected_bytes_ = std::max(expected_bytes_, bare_bytes_ + more);
    count_as(counted_bytes_);
  }

  bool has_ended() const {
    pollfd leash{ends_[node::kLeash].get(), POLLIN, 0};
    return ::poll(&leash, 1, 0) > 0;
  }

  // `move(socket, done)` is send(2) or recv(2), which must not block.
  template <class Move>
  void transfer(std::size_t size, std::int16_t event, Move move) {
    for (std::size_t done = 0; done < size;) {
      const ssize_t moved = move(ends_[node::kRequestSocket].get(), done);
      if (moved == 0 || (moved < 0 && errno != EAGAIN && errno != EINTR)) explain_end();
      moved < 0 ? await(event) : void(done += moved);
    }
    has_spoken_ |= event == POLLIN;
    if (event == POLLIN) notes_.heed(ends_[node::kNoteSocket]);
  }

  void rest() {
    while (pass_on_output()) continue;
    last_words_.clear();
    expected_bytes_ = 0;
    ::fallocate(ends_[node::kSharedMemory].get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                kSharedBytesKept, node::kSharedBytes - kSharedBytesKept);
    count_memory();
  }

 private:
  const char* name() const { return is_for_files_ ? "tarn-files" : "Python"; }

  void await(std::int16_t event) {
    std::array<pollfd, 4> waits{{{ends_[node::kRequestSocket].get(), event, 0},
                                 {ends_[node::kOutputPipe].get(), POLLIN, 0},
                                 {ends_[node::kErrorPipe].get(), POLLIN, 0},
                                 {ends_[node::kNoteSocket].get(), POLLIN, 0}}};
    ::poll(waits.data(), waits.size(), kBetweenLooks.count());
    if (waits[1].revents != 0 || waits[2].revents != 0) pass_on_output();
    if (waits[3].revents != 0) notes_.heed(ends_[node::kNoteSocket]);
    stop_if_launch_is_over();
    count_memory();
  }

  // Returns whether there was any.
  bool pass_on_output() {
    diagnostics::Output output;
    for (const node::InterpreterEnd which : {node::kOutputPipe, node::kErrorPipe}) {
      pollfd pipe{ends_[which].get(), POLLIN, 0};
      if (::poll(&pipe, 1, 0) <= 0) continue;
      std::string text(PIPE_BUF, '\0');
      text.resize(std::max(::syscall(SYS_read, pipe.fd, text.data(), text.size()), 0L));
      (which == node::kOutputPipe ? output.out : output.err).add(text);
    }
    last_words_ += output.err.text;
    last_words_.erase(0, last_words_.size() - std::min(last_words_.size(), kLastWordsKept));
    printed_.add(output);
    if (has_spoken_) diagnostics::add_output(std::exchange(printed_, {}));
    return !output.empty();
  }

  void count_memory() {
    const auto now = std::chrono::steady_clock::now();
    if (now - counted_at_ < kBetweenLooks) return;
    counted_at_ = now;
    struct stat memory {};
    ::fstat(ends_[node::kSharedMemory].get(), &memory);
    const std::size_t bytes = std::max(os::private_memory(pid_), os::descendants_of(pid_).bytes) +
                              memory.st_blocks * S_BLKSIZE;
    count_as(bytes);
  }

  void count_as(std::size_t measured) {
    const std::size_t bytes = std::max(measured, expected_bytes_);
    workspace::interpreters_bytes += bytes - std::exchange(counted_bytes_, bytes);
  }

  [[noreturn]] void explain_end() {
    notes_.heed(ends_[node::kNoteSocket]);
    int status = 0;
    const bool is_known =
        ::recv(ends_[node::kLeash].get(), &status, sizeof status, MSG_WAITALL) == sizeof status;
    if (!is_known || (WIFEXITED(status) && WEXITSTATUS(status) == kForkWasKilled) ||
        (WIFSIGNALED(status) && (WTERMSIG(status) == SIGKILL || WTERMSIG(status) == SIGTERM)))
      end_with(name());
    if (!is_for_files_ && WIFEXITED(status) && WEXITSTATUS(status) == EX_IOERR)
      leave_to_other_nodes(ENOSPC, "keep a task's temporary files on a node");
    while (pass_on_output()) continue;
    const std::string words(absl::StripAsciiWhitespace(last_words_));
    if (has_spoken_ || is_for_files_)
      throw Error(fmt::format("{} {} on a node: {}", name(), os::describe_end(status), words));
    throw Error(
        fmt::format("a node could not start your Python ({}). It must be at the same path on every "
                    "node, and on a shared cluster within a folder that the operator gives to "
                    "`tarn node --allow-read`",
                    words));
  }

  const bool is_for_files_;
  std::array<os::Descriptor, node::kInterpreterEnds> ends_;
  pid_t pid_ = 0;
  std::span<std::byte> shared_;
  TaskNotes notes_;
  bool has_spoken_ = false;
  diagnostics::Output printed_;  // Until it has spoken, as an error may quote that instead.
  std::string last_words_;
  std::size_t bare_bytes_ = 0;  // Before its first values.
  std::size_t expected_bytes_ = 0;
  std::size_t counted_bytes_ = 0;
  std::chrono::steady_clock::time_point counted_at_;
};

// A worker serves one program, so its interpreters are all alike. It is never destroyed.
struct Interpreter::Pool {
  static Pool& get() {
    static auto& pool = *new Pool;
    return pool;
  }

  void end_use(std::unique_ptr<Process> process) {
    const std::lock_guard lock(mutex);
    if (process) idle.push_back(std::move(process));
    --in_use;
    changed.notify_one();
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::vector<std::unique_ptr<Process>> idle;  // The last is the warmest.
  std::size_t in_use = 0;
};

Interpreter::Interpreter(const std::string& command) {
  Pool& pool = Pool::get();
  const workspace::Pager& pager = worker::ThreadScheduler::current().launch().pager();
  std::unique_lock lock(pool.mutex);
  while (pool.in_use > 0 && pager.allowance() != 0 &&
         (pool.in_use + 1) * kMemoryForInterpreter > pager.allowance()) {
    pool.changed.wait_for(lock, kBetweenLooks);
    stop_if_launch_is_over();
  }
  ++pool.in_use;
  for (; !process_ && !pool.idle.empty(); pool.idle.pop_back())
    if (!pool.idle.back()->has_ended()) process_ = std::move(pool.idle.back());
  lock.unlock();
  try {
    if (!process_) process_ = std::make_unique<Process>(command);
  } catch (const LaunchIsOver&) {
    pool.end_use(nullptr);
    throw;
  }
}

Interpreter::~Interpreter() {
  if (process_) Pool::get().end_use(nullptr);
}

void Interpreter::send(std::span<const std::byte> bytes) {
  process_->transfer(bytes.size(), POLLOUT, [&](int socket, std::size_t done) {
    return ::send(socket, &bytes[done], bytes.size() - done, MSG_DONTWAIT | MSG_NOSIGNAL);
  });
}

void Interpreter::receive(std::span<std::byte> bytes) {
  process_->transfer(bytes.size(), POLLIN, [&](int socket, std::size_t done) {
    return ::recv(socket, &bytes[done], bytes.size() - done, MSG_DONTWAIT);
  });
}

std::span<std::byte> Interpreter::shared(Index offset, Index size) const {
  const std::span<std::byte> all = process_->shared();
  if (offset < 0 || size < 0 || size > std::ssize(all) - offset)
    throw Error("an interpreter named memory that it doesn't share");
  if (size > 0) process_->expect(offset + size);
  return all.subspan(offset, size);
}

void Interpreter::give_back() {
  process_->rest();
  Pool::get().end_use(std::move(process_));
}

}  // namespace tarn::library
