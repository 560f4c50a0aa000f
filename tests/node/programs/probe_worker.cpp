// A worker that serves Probe.

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <map>
#include <thread>

#include "base/os/file.hpp"
#include "base/os/process.hpp"
#include "net/sockets.hpp"
#include "node/probe.hpp"
#include "node/worker_protocol.hpp"

namespace tarn::node {
namespace {

using Text = const std::string&;

std::string verdict(bool allowed) { return allowed ? "ok" : "refused"; }

std::string start_process(Text) {
  const pid_t child = ::fork();
  if (child == 0) std::_Exit(0);
  return verdict(child > 0);
}

std::string start_thread(Text) {
  std::thread([] {}).join();
  return "ok";
}

std::string hold_mebibytes(Text count) {
  static std::vector<char> held;
  held.assign(std::stoul(count) << 20, 1);
  return "ok";
}

std::string share_mebibytes(Text count) {
  const std::size_t size = std::stoul(count) << 20;
  return verdict(::mmap(nullptr, size, PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS | MAP_POPULATE, -1, 0) != MAP_FAILED);
}

std::string hold_threads(Text count) {
  for (int left = std::stoi(count); left > 0; --left) std::thread(::pause).detach();
  return "ok";
}

// With no name, it has none.
std::string keep_a_large_file(Text name) {
  auto file =
      name.empty() ? os::open(".", O_TMPFILE | O_WRONLY) : os::open(name, O_WRONLY | O_CREAT);
  const bool written =
      file.ok() && os::write_all(*file, std::string(std::size_t{100} << 20, 'x')).ok();
  if (written && name.empty()) file->release();
  return verdict(written);
}

std::string read_from_folder(const os::Path& file) {
  const auto folder = os::open(file.parent_path(), O_RDONLY | O_DIRECTORY);
  if (!folder.ok()) return verdict(false);
  const os::Descriptor opened(::openat(folder->get(), file.filename().c_str(), O_RDONLY));
  std::string text(100, '\0');
  text.resize(std::max(0L, ::read(opened.get(), text.data(), text.size())));
  return text;
}

// Opens the file while another thread waits to open its neighbour "slow". It begins once "go"
// exists.
std::string read_beside_slow(const os::Path& file) {
  std::thread([slow = file.parent_path() / "slow"] { return os::open(slow, O_RDONLY); }).detach();
  while (::access((file.parent_path() / "go").c_str(), F_OK) != 0) ::usleep(1000);
  return verdict(os::open(file, O_RDONLY).ok());
}

// As Python does with each script.
std::string set_inheritance(Text) {
  return verdict(::ioctl(STDIN_FILENO, FIOCLEX) == 0 && ::ioctl(STDIN_FILENO, FIONCLEX) == 0);
}

std::string list_variables(Text) {
  std::string names;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    names += std::string(*entry, std::strcspn(*entry, "=")) + " ";
  }
  return names;
}

std::string compute(Text seconds) {
  const double until = os::processor_seconds(::getpid()) + std::stod(seconds);
  while (os::processor_seconds(::getpid()) < until) continue;
  return "yes";
}

std::string die(Text last_words) {
  fmt::print(stderr, "{}\n", last_words);
  std::abort();
}

std::string perform(const Probe& probe, const WorkerSetup& setup) {
  const std::map<std::string, std::function<std::string(Text)>> actions = {
      {"pid", [](Text) { return std::to_string(::getpid()); }},
      {"threads", [&](Text) { return std::to_string(setup.threads); }},
      {"niceness", [](Text) { return std::to_string(::getpriority(PRIO_PROCESS, 0)); }},
      {"folder", [](Text) { return std::filesystem::current_path().string(); }},
      {"read", [](Text path) { return verdict(os::open(path, O_RDONLY).ok()); }},
      {"write", [](Text path) { return verdict(os::open(path, O_WRONLY | O_CREAT).ok()); }},
      {"empty", [](Text path) { return verdict(os::open(path, O_RDONLY | O_TRUNC).ok()); }},
      {"truncate", [](Text path) { return verdict(::truncate(path.c_str(), 0) == 0); }},
      {"chmod", [](Text path) { return verdict(::chmod(path.c_str(), 0) == 0); }},
      {"remove", [](Text path) { return verdict(::unlink(path.c_str()) == 0); }},
      {"kill", [](Text pid) { return verdict(::kill(std::stoi(pid), SIGKILL) == 0); }},
      {"signal", [](Text pid) { return verdict(::kill(std::stoi(pid), 0) == 0); }},
      {"socket", [](Text) { return verdict(::socket(AF_INET, SOCK_STREAM, 0) >= 0); }},
      {"redial", [](Text) { return verdict(::send(kControlSocket, "", 0, MSG_FASTOPEN) == 0); }},
      {"read-from-folder", read_from_folder},
      {"read-beside-slow", read_beside_slow},
      {"inheritance", set_inheritance},
      {"process", start_process},
      {"thread", start_thread},
      {"hold", hold_mebibytes},
      {"share", share_mebibytes},
      {"hold-threads", hold_threads},
      {"large-file", keep_a_large_file},
      {"compute", compute},
      {"variables", list_variables},
      {"die", die}};
  return actions.at(probe.action)(probe.argument);
}

int run() {
  const auto setup = wire::decode<WorkerSetup>(
      Buffer::adopt(absl::HexStringToBytes(std::getenv(kWorkerVariable))));
  net::EventLoop loop;
  // It stays when its sockets close, so that only the node's own measures can end it.
  const auto transport =
      net::make_worker_transport(loop, setup->address, inherited_sockets(), [] {});
  net::serve<Probe>(*transport, [&](const net::Caller&, const Probe& probe, const auto& done) {
    done(perform(probe, *setup));
  });
  loop.run();
  return 0;
}

}  // namespace
}  // namespace tarn::node

int main() { return tarn::node::run(); }
