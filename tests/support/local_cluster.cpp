#include "support/local_cluster.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <csignal>
#include <iostream>
#include <stdexcept>

#include "base/os/file.hpp"

namespace tarn::testing {
namespace {

constexpr std::size_t kLogTailBytes = 4000;

void up(const LocalCluster& cluster, std::vector<std::string> options) {
  options.insert(options.begin(), {"up", "--dir", cluster.folder()});
  const Outcome outcome = cluster.tarn(options);
  if (outcome.exit_code != 0) throw std::runtime_error(outcome.err);
}

void send(pid_t process, int signal) {
  if (::kill(process, signal) == 0) return;
  throw std::runtime_error(os::system_fault(errno, "signal a node").message);
}

}  // namespace

LocalCluster::LocalCluster(int nodes, const std::vector<std::string>& options) : size_(nodes) {
  std::vector<std::string> all = options;
  all.insert(all.end(), {"--nodes", std::to_string(nodes)});
  if (std::ranges::count(all, "--threads") == 0) all.insert(all.end(), {"--threads", "2"});
  up(*this, all);
}

LocalCluster::~LocalCluster() {
  if (!::testing::Test::HasFailure() && std::uncaught_exceptions() == 0) return;
  for (int node = 0; node < size_; ++node) {
    const auto log = os::read_tail(node_folder(node) / "node.log", kLogTailBytes);
    std::cerr << "--- the log of node " << node << '\n' << (log.ok() ? *log : "");
  }
}

std::filesystem::path LocalCluster::node_folder(int node) const {
  return folder() / fmt::format("node-{}", node);
}

Command LocalCluster::command(std::vector<std::string> arguments) const {
  return {.arguments = std::move(arguments), .environment = {{"TARN_CLUSTER", config()}}};
}

Outcome LocalCluster::tarn(std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), built("tarn"));
  return run(command(std::move(arguments)));
}

std::filesystem::path LocalCluster::issue_key(const std::string& user) const {
  const std::filesystem::path home = scratch_.path() / ("key-of-" + user);
  if (std::filesystem::exists(home)) return home / "cluster.toml";
  const Outcome outcome = tarn({"user", "key", user, "--to", home});
  if (outcome.exit_code != 0) throw std::runtime_error(outcome.err);
  return home / "cluster.toml";
}

pid_t LocalCluster::pid(int node) const {
  return std::stoi(read_text(node_folder(node) += ".pid"));
}

void LocalCluster::kill(int node) const {
  const pid_t process = pid(node);
  send(process, SIGKILL);
  if (!eventually([&] { return !is_running(process); })) {
    throw std::runtime_error("a killed node does not end");
  }
}

void LocalCluster::pause(int node) const { send(pid(node), SIGSTOP); }
void LocalCluster::resume(int node) const { send(pid(node), SIGCONT); }
void LocalCluster::restart(int node) const { up(*this, {"--only", std::to_string(node)}); }
void LocalCluster::restart() const { up(*this, {}); }

}  // namespace tarn::testing
