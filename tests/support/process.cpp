#include "support/process.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <ostream>
#include <stdexcept>

#include "base/os/process.hpp"
#include "support/scratch.hpp"

namespace tarn::testing {
namespace {

std::vector<std::string> environment_for(const Command& command) {
  std::vector<std::string> entries;
  entries.reserve(command.environment.size());
  for (const auto& [name, value] : command.environment) {
    entries.push_back(fmt::format("{}={}", name, value));
  }
  // Most tests mean to exercise the workers, and their arrays are small enough to be fetched.
  if (!command.environment.contains("TARN_POLICY")) entries.emplace_back("TARN_POLICY=workers");
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string text = *entry;
    const std::string name = text.substr(0, text.find('='));
    if (!name.starts_with("TARN_") && !command.environment.contains(name)) entries.push_back(text);
  }
  return entries;
}

// Unlike a pipe, it never fills up.
int make_capture_file() {
  const int file = ::memfd_create("output", MFD_CLOEXEC);
  ::fcntl(file, F_SETFL, O_APPEND);
  return file;
}

std::string captured(int file) { return read_text(fmt::format("/proc/self/fd/{}", file)); }

}  // namespace

std::ostream& operator<<(std::ostream& stream, const Outcome& outcome) {
  return stream << "exit code " << outcome.exit_code << "\n--- stdout\n"
                << outcome.out << "--- stderr\n"
                << outcome.err;
}

Process::Process(const Command& command) : out_(make_capture_file()), err_(make_capture_file()) {
  os::Launch launch{.arguments = {"setpriv", "--pdeathsig", "KILL", "--"},
                    .environment = environment_for(command),
                    .descriptors = {os::kNullDevice, out_, err_},
                    .folder = command.folder};
  launch.arguments.insert(launch.arguments.end(), command.arguments.begin(),
                          command.arguments.end());
  const auto child = os::spawn(launch);
  if (!child.ok()) throw std::runtime_error(child.status().message);
  pid_ = *child;
}

Process::~Process() {
  if (!exit_code_) {
    signal(SIGKILL);
    ::waitpid(pid_, nullptr, 0);
  }
  ::close(out_);
  ::close(err_);
}

void Process::signal(int number) const {
  if (!exit_code_) ::kill(pid_, number);
}

std::string Process::out() const { return captured(out_); }
std::string Process::err() const { return captured(err_); }

Outcome Process::wait(std::chrono::seconds limit) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  limit *= 3;  // Programs run several times slower.
#endif
  const auto has_ended = [this] {
    if (int status = 0; !exit_code_ && ::waitpid(pid_, &status, WNOHANG) == pid_) {
      exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
    }
    return exit_code_.has_value();
  };
  if (eventually(has_ended, limit)) return {*exit_code_, out(), err()};
  signal(SIGKILL);
  eventually(has_ended);
  return {128 + SIGKILL, out(), fmt::format("{}(killed after {} s)\n", err(), limit.count())};
}

std::string built(const std::string& program) { return TARN_BUILD_FOLDER "/bin/" + program; }

}  // namespace tarn::testing
