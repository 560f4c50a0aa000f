#include "worker/diagnostics/output.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <iostream>
#include <mutex>
#include <thread>

#include "base/check.hpp"

namespace tarn::diagnostics {
namespace {

using Chunk = std::array<char, 16 << 10>;

// A worker never destroys it.
struct Capture {
  std::array<pollfd, 2> pipes{};  // For stdout and stderr.
  int to_node = -1;
  std::mutex mutex;
  Output output;
  std::uint64_t taken_bytes = 0;
};
Capture* capture = nullptr;

// Returns the end to read.
int pipe_onto(int descriptor) {
  std::array<int, 2> ends{};
  TARN_CHECK(pipe2(ends.data(), O_CLOEXEC) == 0 && dup2(ends[1], descriptor) == descriptor);
  close(ends[1]);
  fcntl(ends[0], F_SETFL, O_NONBLOCK);
  return ends[0];
}

std::string_view read_some(int pipe, Chunk& chunk) {
  return {chunk.data(),
          static_cast<std::size_t>(std::max<ssize_t>(read(pipe, chunk.data(), chunk.size()), 0))};
}

void tell_node(std::string_view text) {
  [[maybe_unused]] const ssize_t written = write(capture->to_node, text.data(), text.size());
}

// It reads no more than a pipe holds, so that a body that prints on and on can't keep it here.
void drain() {
  std::array pipes = capture->pipes;
  Chunk chunk;
  for (std::size_t round = 0; round < 4 && poll(pipes.data(), pipes.size(), 0) > 0; ++round) {
    capture->output.out.add(read_some(pipes[0].fd, chunk));
    const std::string_view errors = read_some(pipes[1].fd, chunk);
    capture->output.err.add(errors);
    if (!errors.empty()) tell_node(errors);
  }
}

// A body that has crashed may hold the stream's lock for good.
void flush_stdout() {
  if (ftrylockfile(stdout) != 0) return;
  fflush_unlocked(stdout);
  funlockfile(stdout);
}

std::uint64_t bytes_in(const Output& output) {
  return output.out.text.size() + output.out.dropped + output.err.text.size() + output.err.dropped;
}

void print(const Printed& printed, std::FILE* stream, std::string_view loop) {
  std::fwrite(printed.text.data(), 1, printed.text.size(), stream);
  if (printed.dropped == 0) return;
  if (!printed.text.ends_with('\n')) std::fputc('\n', stream);
  fmt::print(stderr,
             "tarn: {} printed {} more bytes, past the limit of {} KiB. TARN_DEBUG=1 shows all\n",
             loop, printed.dropped, printed.text.size() >> 10);
}

}  // namespace

void Printed::add(std::string_view more, std::uint64_t more_dropped) {
  const std::size_t most = may_be_long ? kMostLongBytes : kMostBytes;
  const std::size_t room = dropped > 0 ? 0 : most - std::min(most, text.size());
  const std::string_view kept = more.substr(0, room);
  text += kept;
  dropped += more.size() - kept.size() + more_dropped;
}

void Output::add(const Output& other) {
  out.may_be_long |= other.out.may_be_long;
  err.may_be_long |= other.err.may_be_long;
  out.add(other.out.text, other.out.dropped);
  err.add(other.err.text, other.err.dropped);
}

void capture_output() {
  std::fflush(stdout);  // The caller's own static initialisers have printed this.
  static std::array<char, BUFSIZ> buffer;
  std::setvbuf(stdout, buffer.data(), _IOLBF, buffer.size());
  const int to_node = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0);
  capture = new Capture{
      {{{pipe_onto(STDOUT_FILENO), POLLIN, 0}, {pipe_onto(STDERR_FILENO), POLLIN, 0}}}, to_node};
  std::thread([] {
    const auto is_closed = [](const pollfd& pipe) { return (pipe.revents & ~POLLIN) != 0; };
    for (std::array pipes = capture->pipes;
         !std::ranges::all_of(pipes, [](const pollfd& pipe) { return pipe.fd < 0; });) {
      poll(pipes.data(), pipes.size(), -1);
      for (pollfd& pipe : pipes) pipe.fd = is_closed(pipe) ? -1 : pipe.fd;
      const std::lock_guard lock(capture->mutex);
      drain();
    }
  }).detach();
}

void add_output(const Output& printed) {
  if (capture == nullptr || printed.empty()) return;
  flush_stdout();
  const std::lock_guard lock(capture->mutex);
  drain();
  capture->output.add(printed);
}

std::uint64_t bytes_printed() {
  if (capture == nullptr) return 0;
  flush_stdout();
  const std::lock_guard lock(capture->mutex);
  drain();
  return capture->taken_bytes + bytes_in(capture->output);
}

Output take_output() {
  if (capture == nullptr) return {};
  flush_stdout();
  const std::lock_guard lock(capture->mutex);
  drain();
  capture->taken_bytes += bytes_in(capture->output);
  const Printed none{.may_be_long = capture->output.out.may_be_long};
  return std::exchange(capture->output, {none, none});
}

void keep_long_output(bool does) {
  if (capture == nullptr) return;
  const std::lock_guard lock(capture->mutex);
  capture->output.out.may_be_long = capture->output.err.may_be_long = does;
}

void release_stderr() {
  if (capture == nullptr) return;
  dup2(capture->to_node, STDERR_FILENO);
  Chunk chunk;
  for (std::string_view text; !(text = read_some(capture->pipes[1].fd, chunk)).empty();)
    tell_node(text);
}

void print(const Output& output, std::string_view loop) {
  if (output.empty()) return;
  // After sync_with_stdio(false), these have buffers of their own.
  for (const std::ostream* stream : {&std::cout, &std::clog})
    if (stream->rdbuf() != nullptr) stream->rdbuf()->pubsync();
  print(output.out, stdout, loop);
  std::fflush(stdout);
  print(output.err, stderr, loop);
}

}  // namespace tarn::diagnostics
