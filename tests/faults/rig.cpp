#include "faults/rig.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <iterator>
#include <stdexcept>

#include "base/os/process.hpp"
#include "base/program_class.hpp"
#include "faults/record/require.hpp"
#include "net/config/keys.hpp"
#include "support/local_cluster.hpp"
#include "support/scrape.hpp"
#include "support/scratch.hpp"

namespace tarn::faults {
namespace {

using namespace std::chrono_literals;

using testing::Process;

constexpr auto kLongestWait = 120s;
constexpr uid_t kNobody = 65534;
constexpr const char* kHost = "127.0.0.1";

// Found beside this program, so that a copy of the build folder can go on while the original
// changes.
std::string built(const char* program) { return os::install_prefix() / "bin" / program; }

std::filesystem::path made(const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  return folder;
}

void give_to_nobody(const std::filesystem::path& path) {
  if (::chown(path.c_str(), kNobody, kNobody) != 0)
    require(os::system_fault(errno, "give away " + path.string()));
}

bool is_healthy(const nlohmann::json& status) {
  return status.at("serving") && status.at("groups_moving") == 0 &&
         std::ranges::all_of(status.at("nodes"), [](const nlohmann::json& node) {
           return node.at("state") == "up" && node.at("blobs_missing") == 0;
         });
}

void require_running(const std::string& name, Process& process) {
  if (testing::is_running(process.pid())) return;
  const testing::Outcome outcome = process.wait();
  throw std::runtime_error(fmt::format("{} has ended by itself, with code {}:\n{}", name,
                                       outcome.exit_code, outcome.err));
}

void require_success(const std::string& name, Process& process) {
  const testing::Outcome outcome = process.wait(kLongestWait);
  if (outcome.exit_code == 0) return;
  throw std::runtime_error(
      fmt::format("{} ended with code {}:\n{}", name, outcome.exit_code, outcome.err));
}

// A loopback address of this process's own, with ports below those that the kernel hands out, so
// that no other test can take one first.
std::string metrics_host() {
  const pid_t pid = ::getpid();
  return fmt::format("127.{}.{}.{}", 128 + (pid >> 16), (pid >> 8) & 255, pid & 255);
}

std::string metrics_port(int node) { return std::to_string(9400 + node); }

}  // namespace

Rig::Rig(RigOptions options)
    : options_(std::move(options)), recorder_(made(record_folder()), "rig") {
  os::allow_many_files();
  config::Cluster cluster{.threads = options_.threads,
                          .memory_bytes = options_.memory_bytes,
                          .repair_after_s = kRepairAfter.count()};
  for (int node = 0; node < founders(); ++node) {
    proxy_.add_node(node < kMostCarried);
    cluster.nodes.push_back({static_cast<NodeId>(node), kHost, proxy_.front_port(node)});
    if (options_.machines > 1)
      cluster.nodes.back().machine = fmt::format("m{}", node * options_.machines / founders());
  }
  cluster_ =
      value_of(config::create_cluster(made(options_.folder / "setup") / "cluster.toml", cluster));
  cluster_.founders = cluster_.nodes;
  for (const int node : members()) start_node(node);
  await_health();
  await_caller(start_caller("create"));
}

std::vector<int> Rig::members() const {
  std::vector<int> members(cluster_.nodes.size());
  std::ranges::transform(cluster_.nodes, members.begin(),
                         [](const config::Node& node) { return number(node.id); });
  return members;
}

std::vector<int> Rig::machine_mates(int node) const {
  const auto machine_of = [&](int one) {
    return std::ranges::find(cluster_.nodes, static_cast<NodeId>(one), &config::Node::id)->machine;
  };
  std::vector<int> mates = members();
  std::erase_if(mates, [&](int other) { return machine_of(other) != machine_of(node); });
  return mates;
}

std::filesystem::path Rig::node_folder(int node) const {
  return options_.folder / fmt::format("node-{}", node);
}

std::filesystem::path Rig::installation(int node) const {
  return options_.installed ? node_folder(node) += "-install" : os::install_prefix();
}

// The nodes' account may be unable to reach the build folder.
void Rig::install(int node) const {
  if (exists(installation(node))) return;
  for (const char* file : {"bin/tarn-node", "bin/tarn-confine", "lib/libtarn.so"}) {
    const std::filesystem::path own = installation(node) / file;
    made(own.parent_path());
    node == 0 ? copy(os::install_prefix() / file, own)
              : create_hard_link(installation(0) / file, own);
  }
  if (::geteuid() != 0) return;
  for (const std::filesystem::path& path :
       {options_.folder.parent_path(), options_.folder, options_.folder / "setup"})
    permissions(path, std::filesystem::perms::others_exec, std::filesystem::perm_options::add);
  give_to_nobody(options_.folder);
  give_to_nobody(options_.folder / "setup");
  for (const auto& file : std::filesystem::directory_iterator(options_.folder / "setup"))
    give_to_nobody(file);
}

// A node listens where its own file says, and everybody looks for it where the map says.
// It has a session of its own, as under `tarn up`. Linux shares the cores among sessions, and its
// workers would otherwise give way to every other test's processes, and not only to their node.
void Rig::start_node(int node) {
  config::Cluster own = cluster_;
  std::ranges::find(own.nodes, static_cast<NodeId>(node), &config::Node::id)->port =
      proxy_.back_port(node);
  const std::filesystem::path file = options_.folder / fmt::format("setup/node-{}.toml", node);
  require(config::write_cluster(file, own));
  testing::Command start{{"setsid", installation(node) / "bin/tarn-node", "--one-user", "--cluster",
                          file, "--id", std::to_string(node), "--dir", node_folder(node), "--log",
                          node_folder(node) += ".log"}};
  if (options_.installed) install(node);
  if (options_.metrics)
    start.arguments.push_back(fmt::format("--metrics={}:{}", metrics_host(), metrics_port(node)));
  if (options_.exports) start.arguments.push_back("--user-writes=" + shared_folder().string());
  nodes_[node] = std::make_unique<Process>(in_nodes_account(start));
}

testing::Command Rig::in_nodes_account(testing::Command command) const {
  if (!options_.installed || ::geteuid() != 0) return command;
  command.arguments.insert(
      command.arguments.begin(),
      {"setpriv", fmt::format("--reuid={}", kNobody), fmt::format("--regid={}", kNobody),
       "--clear-groups", "--pdeathsig=keep"});
  return command;
}

std::string Rig::metrics(int node) { return testing::scrape(metrics_port(node), metrics_host()); }

void Rig::kill_node(int node) {
  check_processes();
  nodes_.erase(node);
}

void Rig::kill_all_nodes() {
  check_processes();
  for (const auto& [node, process] : nodes_) process->signal(SIGSTOP);
  for (const auto& [node, process] : nodes_) process->signal(SIGKILL);
  nodes_.clear();
}

void Rig::stop_node(int node) {
  check_processes();
  signal_node(node, SIGTERM);
  require_success(fmt::format("node {}", node), *nodes_.extract(node).mapped());
}

int Rig::add_node(std::optional<int> replaced) {
  const int node = next_node_++;
  proxy_.add_node(true);
  const std::uint16_t port = proxy_.front_port(node);
  testing::Command add =
      command({built("tarn"), "add", "--host", kHost, "--port", std::to_string(port)});
  if (replaced) add.arguments.push_back(fmt::format("--replace={}", *replaced));
  Process adding(add);
  require_success("tarn add", adding);
  if (!adding.out().starts_with(fmt::format("Added node {}.", node))) {
    throw std::runtime_error(fmt::format("node {} was added as another: {}", node, adding.out()));
  }
  cluster_.nodes.push_back({static_cast<NodeId>(node), kHost, port, kHost});
  start_node(node);
  return node;
}

void Rig::drain_node(int node, const std::function<void()>& meanwhile) {
  Process draining(command({built("tarn"), "drain", std::to_string(node)}));
  meanwhile();
  require_success("tarn drain", draining);
}

void Rig::await_departure(int node) {
  await_status(fmt::format("let node {} leave", node), [&](const nlohmann::json& status) {
    return std::ranges::none_of(
        status.at("nodes"), [&](const nlohmann::json& member) { return member.at("id") == node; });
  });
  kill_node(node);
  remove_all(node_folder(node));
  std::erase_if(cluster_.nodes,
                [&](const config::Node& member) { return member.id == static_cast<NodeId>(node); });
}

void Rig::signal_node(int node, int signal) const { nodes_.at(node)->signal(signal); }

std::string Rig::set_limit(int node, std::string_view resource, std::string_view limit) const {
  const auto prlimit = [&](std::vector<std::string> words) {
    words.insert(words.begin(), {"prlimit", "--pid", std::to_string(nodes_.at(node)->pid())});
    Process process(testing::Command{std::move(words)});
    require_success("prlimit", process);
    return process.out();
  };
  const std::string before =
      prlimit({fmt::format("--{}", resource), "--output=SOFT", "--noheadings", "--raw"});
  prlimit({fmt::format("--{}={}:", resource, limit)});
  return before.substr(0, before.find('\n'));
}

// A node takes a limit on the size of files for a full disk. The workers that it starts from then
// on inherit the limit, and one that is listed may have ended.
void Rig::set_disk_full(int node, bool full) const {
  const rlimit limit{full ? 0 : RLIM_INFINITY, RLIM_INFINITY};
  if (::prlimit(nodes_.at(node)->pid(), RLIMIT_FSIZE, &limit, nullptr) != 0) {
    require(os::system_fault(errno, "limit a node's files"));
  }
  for (const pid_t worker : workers(node)) ::prlimit(worker, RLIMIT_FSIZE, &limit, nullptr);
}

std::vector<pid_t> Rig::workers(int node) const {
  if (!nodes_.contains(node)) return {};
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", nodes_.at(node)->pid()));
  return {std::istream_iterator<pid_t>(children), {}};
}

testing::Command Rig::command(std::vector<std::string> arguments, int caller) const {
  const std::filesystem::path file = options_.folder / fmt::format("setup/caller-{}.toml", caller);
  if (!exists(file)) {
    config::Cluster own = cluster_;
    own.client_key = std::filesystem::path(file).replace_extension("key");
    const config::NodeKey secret = value_of(config::read_node_key(cluster_.node_key));
    require(
        config::write_key(own.client_key, value_of(config::make_client_key(secret, "", caller))));
    require(config::write_cluster(file, own));
  }
  return {std::move(arguments), {{"TARN_CLUSTER", file}}};
}

int Rig::start_caller(const std::string& role, const std::string& policy) {
  constexpr std::array kPlaces{"random", "program", "random", "adaptive"};
  const int caller = ++last_caller_;
  testing::Command start =
      command({built("fault-caller"), role, record_folder(), std::to_string(caller), "--seed",
               std::to_string(seed()), "--scale", std::to_string(options_.scale)},
              caller);
  start.environment["TARN_POLICY"] =
      options_.resident ? kPlaces.at(caller % kPlaces.size()) : testing::on_workers(policy);
  if (role == "forecast" || options_.resident) start.environment["TARN_REPORT"] = "2";
  if (options_.classes) {
    start.environment["TARN_CLASS"] = kClassNames[caller % kClassNames.size()];
    start.environment["TARN_WAIT"] = "30";
  }
  callers_[caller] = {role, std::make_unique<Process>(start)};
  return caller;
}

void Rig::kill_caller(int caller) {
  check_processes();
  callers_.erase(caller);
}

void Rig::signal_caller(int caller, int signal) const {
  callers_.at(caller).process->signal(signal);
}

std::vector<int> Rig::working_callers() const {
  std::vector<int> numbers;
  for (const auto& [number, caller] : callers_) {
    if (caller.role != "watch" && caller.role != "probe") numbers.push_back(number);
  }
  return numbers;
}

bool Rig::has_caller_said(std::string_view text) const {
  return std::ranges::any_of(callers_, [&](const auto& caller) {
    return caller.second.process->err().find(text) != std::string::npos;
  });
}

void Rig::await_caller(int caller) {
  const Caller ending = std::move(callers_.extract(caller).mapped());
  require_success(fmt::format("caller {} ({})", caller, ending.role), *ending.process);
}

void Rig::check_processes() const {
  for (const auto& [node, process] : nodes_)
    require_running(fmt::format("node {}", node), *process);
  for (const auto& [number, caller] : callers_) {
    require_running(fmt::format("caller {}", number), *caller.process);
  }
}

nlohmann::json Rig::status() const {
  testing::Outcome outcome;
  const auto answers = [&] {
    check_processes();
    outcome = testing::run(command({built("tarn"), "status", "--json"}));
    return outcome.exit_code == 0;
  };
  if (!testing::eventually(answers, kLongestWait)) throw std::runtime_error(outcome.err);
  return nlohmann::json::parse(outcome.out);
}

nlohmann::json Rig::await_health() const { return await_status("recover", is_healthy); }

nlohmann::json Rig::await_status(
    const std::string& goal, const std::function<bool(const nlohmann::json&)>& is_reached) const {
  const auto deadline = std::chrono::steady_clock::now() + kLongestWait;
  for (;; std::this_thread::sleep_for(100ms)) {
    nlohmann::json state = status();
    if (is_reached(state)) return state;
    if (std::chrono::steady_clock::now() < deadline) continue;
    throw std::runtime_error(fmt::format("the cluster does not {}:\n{}", goal, state.dump()));
  }
}

testing::Outcome Rig::finish() {
  await_health();
  for (const auto& [number, caller] : callers_) caller.process->signal(SIGTERM);
  while (!callers_.empty()) await_caller(callers_.begin()->first);
  await_caller(start_caller("audit"));
  check_processes();
  return Process({{built("fault-check"), record_folder()}}).wait(std::chrono::hours(1));
}

}  // namespace tarn::faults
