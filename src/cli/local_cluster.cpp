#include "cli/local_cluster.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <unistd.h>

#include <absl/strings/numbers.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <numeric>
#include <random>
#include <set>
#include <thread>

#include "base/os/process.hpp"
#include "node/folder.hpp"
#include "store/storage/tenancy.hpp"

namespace tarn::cli {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kNodePrefix = "node-";

// Well-known services keep to lower ports.
constexpr unsigned kLowestPort = 10000;
constexpr unsigned kHighestPort = 65535;

// Those that the system gives to outgoing connections come last, for when no others are left.
std::vector<std::uint16_t> candidate_ports() {
  unsigned first_ephemeral = 32768;
  unsigned last_ephemeral = 60999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral >> last_ephemeral;
  std::vector<std::uint16_t> ports(kHighestPort - kLowestPort + 1);
  std::iota(ports.begin(), ports.end(), kLowestPort);
  std::ranges::shuffle(ports, std::mt19937(std::random_device()()));
  std::stable_partition(ports.begin(), ports.end(), [&](unsigned port) {
    return port < first_ephemeral || port > last_ephemeral;
  });
  return ports;
}

// Binding without SO_REUSEADDR fails if anybody has the port, another `tarn up` too. Setting it
// afterwards lets the node, which also sets it, bind beside this socket.
bool reserve(const os::Descriptor& socket, std::uint16_t port) {
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const int on = 1;
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
         ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) == 0;
}

bool is_flocked(const os::Path& path) {
  const auto file = os::open(path, O_RDONLY);
  return file.ok() && ::flock(file->get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

}  // namespace

LocalCluster::LocalCluster(const os::Path& folder)
    : folder_((os::absolute(folder) / "x").lexically_normal().parent_path()) {}

os::Path LocalCluster::node_folder(NodeId node) const {
  return folder_ / config::local_folder_of(node);
}

os::Path LocalCluster::pid_file(NodeId node) const { return node_folder(node) += ".pid"; }

Result<os::Descriptor> LocalCluster::lock() const {
  auto file = os::open(folder_ / config::kLocalLock, O_RDWR | O_CREAT);
  if (!file.ok()) return file;
  if (Status locked = os::await_lock(*file, os::Lock::kExclusive); !locked.ok()) return locked;
  return file;
}

std::optional<pid_t> LocalCluster::process_of(NodeId node) const {
  const auto holder_of = [](const os::Path& path) {
    const auto file = os::open(path, O_RDONLY);
    return file.ok() ? os::lock_holder(*file) : std::nullopt;
  };
  if (const auto process = holder_of(pid_file(node))) return process;
  const auto mark = node::find_mark(node_folder(node));
  if (const auto process = mark ? holder_of(*mark) : std::nullopt) return process;
  const bool is_in_use =
      is_flocked(log_file(node)) ||
      is_flocked(node_folder(node) / node::kStoreFolder / storage::Tenancy::kLockName);
  return is_in_use ? std::optional(0) : std::nullopt;
}

std::vector<NodeId> LocalCluster::nodes_present() const {
  std::set<NodeId> nodes;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(folder_, ignored)) {
    const std::string name = entry.path().stem();
    std::uint32_t id = 0;
    if (name.starts_with(kNodePrefix) && absl::SimpleAtoi(name.substr(kNodePrefix.size()), &id)) {
      nodes.insert(NodeId{id});
    }
  }
  return {nodes.begin(), nodes.end()};
}

Status LocalCluster::set_while_used(bool while_used) const {
  if (while_used) return os::open(idle_file(), O_WRONLY | O_CREAT).status();
  const auto file = os::open(idle_file(), O_WRONLY);
  if (!file.ok()) return file.code() == Code::kNotFound ? Status{} : file.status();
  ::unlink(idle_file().c_str());
  return os::write_all(*file, "stay");  // The running nodes have the file open.
}

Result<pid_t> LocalCluster::start(NodeId node) const {
  if (Status made = make_node_folder(node); !made.ok()) return made;
  const auto log = os::open(log_file(node), O_WRONLY | O_CREAT | O_APPEND);
  if (!log.ok()) return log.status();
  // The node inherits this lock, which shows it until it has taken its own.
  ::flock(log->get(), LOCK_EX | LOCK_NB);
  std::vector<std::string> arguments = {os::install_prefix() / "bin/tarn-node", "--one-user",
                                        "--own-cores"};
  const auto add = [&](const char* option, std::string value) {
    arguments.insert(arguments.end(), {option, std::move(value)});
  };
  add("--cluster", config_file());
  add("--id", std::to_string(number(node)));
  // It runs in the cluster's folder, and so finds these also after that is renamed.
  add("--dir", node_folder(node).filename());
  add("--log", log_file(node).lexically_relative(folder_));
  add("--pid-file", pid_file(node));
  if (std::filesystem::exists(idle_file())) add("--idle-file", idle_file());
  return os::spawn({.arguments = arguments,
                    .descriptors = {os::kNullDevice, log->get(), log->get()},
                    .folder = folder_,
                    .own_session = true});
}

Result<std::size_t> LocalCluster::stop(const std::vector<NodeId>& nodes) const {
  std::vector<NodeId> running = nodes;
  const auto all_gone = [&] {
    std::erase_if(running, [&](NodeId node) { return !process_of(node); });
    return running.empty();
  };
  all_gone();
  const std::size_t count = running.size();
  for (const auto& [signal, patience] : {std::pair{SIGINT, 5s}, {SIGKILL, 60s}}) {
    std::set<pid_t> told;
    const auto tell = [&, number = signal] {  // One that is starting gets its name later.
      for (const NodeId node : running) {
        const pid_t process = process_of(node).value_or(0);
        if (process > 0 && told.insert(process).second && ::kill(process, number) == 0)
          ::kill(process, SIGCONT);
      }
    };
    tell();
    // A process that has no name got no signal, and is awaited only in case it was ending.
    const bool is_hopeless = signal == SIGKILL && std::ranges::all_of(running, [&](NodeId node) {
                               return process_of(node) == 0;
                             });
    const auto deadline = std::chrono::steady_clock::now() + (is_hopeless ? 5s : patience);
    while (!all_gone() && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(5ms);
      tell();
    }
  }
  if (!running.empty()) {
    return fault(Code::kBusy,
                 "node {} does not end: it is another user's or another container's, has lost its "
                 "pid file, or waits for "
                 "a disk",
                 number(running.front()));
  }
  for (const NodeId node : nodes) ::unlink(pid_file(node).c_str());
  return count;
}

Result<std::vector<ReservedPort>> reserve_ports(std::size_t count) {
  std::vector<ReservedPort> reserved;
  for (const std::uint16_t port : candidate_ports()) {
    if (reserved.size() == count) return reserved;
    os::Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (!socket) return os::system_fault(errno, "open a socket");
    if (reserve(socket, port)) reserved.push_back({port, std::move(socket)});
  }
  return fault(Code::kIo, "this machine has no {} free ports on 127.0.0.1", count);
}

bool is_port_taken(const config::Node& node) {
  sockaddr_in address{AF_INET, htons(node.port), {htonl(INADDR_LOOPBACK)}};
  if (node.host != "localhost" && ::inet_pton(AF_INET, node.host.c_str(), &address.sin_addr) != 1)
    return false;
  const os::Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
         errno == EADDRINUSE;
}

}  // namespace tarn::cli
