#include "support/scratch.hpp"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <sstream>
#include <stdexcept>
#include <thread>

#include "base/os/process.hpp"
#include "support/process.hpp"

namespace tarn::testing {
namespace {

// Waits for the end of its input, and then cleans the folder $1 with the program $2.
constexpr const char* kJanitor = R"(
  read -r never
  for cluster in "$1"/*/; do "$2" down --dir "$cluster"; done
  rm -rf "$1"
)";

}  // namespace

Scratch::Scratch() {
  std::string name = std::filesystem::temp_directory_path() / "tarn-test-XXXXXX";
  std::array<int, 2> ends{};
  if (::mkdtemp(name.data()) == nullptr || ::pipe2(ends.data(), O_CLOEXEC) != 0) {
    throw std::runtime_error(os::system_fault(errno, "make a scratch folder").message);
  }
  path_ = name;
  lifeline_ = ends[1];
  const os::Descriptor janitors_end(ends[0]);
  // The outer shell ends at once. The janitor is then no descendant of the test, and so is spared
  // when CTest kills the test's whole tree.
  const auto starter =
      os::spawn({.arguments = {"sh", "-c", fmt::format("exec 4<&0; ({}) <&4 &", kJanitor),
                               "janitor", path_, built("tarn")},
                 .descriptors = {janitors_end.get(), os::kNullDevice, os::kNullDevice},
                 .own_session = true});
  if (!starter.ok()) throw std::runtime_error(starter.status().message);
  ::waitpid(*starter, nullptr, 0);
}

Scratch::~Scratch() {
  ::close(lifeline_);
  eventually([this] { return !std::filesystem::exists(path_); });
}

std::string read_text(const std::filesystem::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

void write_text(const std::filesystem::path& file, const std::string& text) {
  if (!(std::ofstream(file) << text << std::flush)) {
    throw std::runtime_error("cannot write " + file.string());
  }
}

bool eventually(const std::function<bool()>& condition, std::chrono::seconds limit) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

bool is_running(pid_t pid) {
  const std::string status = read_text(fmt::format("/proc/{}/status", pid));
  const auto says = [&](const char* line) { return status.find(line) != std::string::npos; };
  // The first thread is a zombie for as long as the others take to end.
  return !status.empty() && !says("State:\tX") && !(says("State:\tZ") && says("Threads:\t1\n"));
}

}  // namespace tarn::testing
