// A cluster of real nodes behind a proxy, with real callers that write a record.
#pragma once

#include <map>
#include <memory>
#include <nlohmann/json.hpp>

#include "faults/proxy.hpp"
#include "faults/record/record.hpp"
#include "net/config/cluster.hpp"
#include "support/process.hpp"

namespace tarn::faults {

struct RigOptions {
  std::filesystem::path folder;  // Empty, or not there yet.
  std::uint64_t seed = 1;
  int nodes = 5;
  std::uint32_t threads = 1;
  std::uint64_t memory_bytes = std::uint64_t{2} << 30;
  int scale = 1;         // Of the callers' models.
  int machines = 1;      // The founders are said to be on so many, in runs of neighbours.
  bool metrics = false;  // Whether nodes serve them.
  bool exports = false;  // Whether nodes may write in the shared folder.
  bool classes = false;  // Whether callers take each class in turn.
  // Whether each node has its own installation, and is not root, whom no limit or mode would bind.
  bool installed = false;
  bool resident = false;  // Steps often run in their programs.
};

// For one thread, which must outlive it. Members throw std::runtime_error if a process that should
// run has ended, or if the cluster does not do in minutes what should take it seconds.
class Rig {
 public:
  // Returns once the cluster serves and has the test's arrays.
  explicit Rig(RigOptions options);

  // The proxy has two threads for each connection, so it carries only the first few founders'.
  static constexpr int kMostCarried = 16;
  static constexpr std::chrono::seconds kRepairAfter{10};

  // The nodes that have not left, in order.
  std::vector<int> members() const;
  int size() const { return static_cast<int>(cluster_.nodes.size()); }
  int founders() const { return options_.nodes; }
  // The nodes of one machine.
  std::vector<int> machine_mates(int node) const;
  std::uint64_t seed() const { return options_.seed; }
  Proxy& proxy() { return proxy_; }
  std::filesystem::path record_folder() const { return options_.folder / "record"; }
  std::filesystem::path shared_folder() const {
    return weakly_canonical(options_.folder / "shared");
  }
  std::filesystem::path node_folder(int node) const;
  std::filesystem::path installation(int node) const;

  void start_node(int node);
  void kill_node(int node);
  void kill_all_nodes();
  void stop_node(int node);  // As an operator would.
  void signal_node(int node, int signal) const;
  // Sets a soft limit, as `prlimit` spells it, and gives the one that the node had.
  std::string set_limit(int node, std::string_view resource, std::string_view limit) const;
  // While it is full, every write to a file fails.
  void set_disk_full(int node, bool full) const;
  std::vector<pid_t> workers(int node) const;  // Its children.

  // Runs `tarn add`, and starts the new node. Gives its number.
  int add_node(std::optional<int> replaced = std::nullopt);
  // Starts `tarn drain`, and runs `meanwhile`.
  void drain_node(int node, const std::function<void()>& meanwhile);
  // Waits until a drained or replaced node has left, and then ends it and deletes its folder.
  void await_departure(int node);

  // Gives the new caller's number. `role` is one of fault-caller's.
  int start_caller(const std::string& role, const std::string& policy = "adaptive");
  void kill_caller(int caller);
  void signal_caller(int caller, int signal) const;
  std::vector<int> working_callers() const;  // All but those that only `watch` or `probe`.
  std::string role_of(int caller) const { return callers_.at(caller).role; }
  // To standard error, where a `forecast` reports each loop. Only those that still run count.
  bool has_caller_said(std::string_view text) const;

  // A command that has TARN_CLUSTER set, and that the proxy knows as that caller.
  testing::Command command(std::vector<std::string> arguments, int caller = kOperator) const;
  // What `tarn status --json` says, once any node answers.
  nlohmann::json status() const;
  // What the node serves to Prometheus. It needs RigOptions::metrics.
  static std::string metrics(int node);
  // Waits until every replica has caught up and has all its blobs, and gives that status.
  nlohmann::json await_health() const;
  // `goal` is for the error, and completes "the cluster does not".
  nlohmann::json await_status(const std::string& goal,
                              const std::function<bool(const nlohmann::json&)>& is_reached) const;

  void note(const Outage& outage) const { recorder_.add(outage); }
  // From `from` until now.
  void note_silence(int caller, Instant from) const {
    recorder_.add(Silence{static_cast<std::uint32_t>(caller), from, now()});
  }

  // Lets the callers finish, has the cluster audited, and runs fault-check on the record.
  testing::Outcome finish();

 private:
  struct Caller {
    std::string role;
    std::unique_ptr<testing::Process> process;
  };

  void install(int node) const;
  testing::Command in_nodes_account(testing::Command command) const;
  void await_caller(int caller);
  void check_processes() const;

  RigOptions options_;
  Recorder recorder_;
  Proxy proxy_;
  config::Cluster cluster_;
  std::map<int, std::unique_ptr<testing::Process>> nodes_;
  std::map<int, Caller> callers_;
  int next_node_ = options_.nodes;
  int last_caller_ = kOperator;
};

}  // namespace tarn::faults
