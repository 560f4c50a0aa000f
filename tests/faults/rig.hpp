// A cluster of real nodes behind a proxy, with real callers that write a record.
#pragma once

#include <map>
#include <memory>
#include <nlohmann/json.hpp>

#include "config/cluster.hpp"
#include "faults/proxy.hpp"
#include "faults/record/record.hpp"
#include "support/process.hpp"

namespace tarn::faults {

struct RigOptions {
  std::filesystem::path folder;  // Empty, or not there yet.
  std::uint64_t seed = 1;
  int nodes = 5;
  std::uint32_t threads = 1;
};

// For one thread, which must outlive it. Members throw std::runtime_error if a process that should
// run has ended, or if the cluster does not do in minutes what should take it seconds.
class Rig {
 public:
  // Returns once the cluster serves and has the test's arrays.
  explicit Rig(RigOptions options);

  int size() const { return options_.nodes; }
  std::uint64_t seed() const { return options_.seed; }
  Proxy& proxy() { return proxy_; }
  std::filesystem::path record_folder() const { return options_.folder / "record"; }
  std::filesystem::path node_folder(int node) const;

  void start_node(int node);
  void kill_node(int node);
  void signal_node(int node, int signal) const;
  // While it is full, every write to a file fails.
  void set_disk_full(int node, bool full) const;
  std::vector<pid_t> workers(int node) const;  // Its children.

  // Gives the new caller's number. `role` is one of fault-caller's.
  int start_caller(const std::string& role, const std::string& policy = "adaptive");
  void kill_caller(int caller);
  void signal_caller(int caller, int signal) const;
  std::vector<int> callers(const std::string& role) const;

  // A command that has TARN_CLUSTER set, and that the proxy knows as that caller.
  testing::Command command(std::vector<std::string> arguments, int caller = kOperator) const;
  // What `tarn status --json` says, once any node answers.
  nlohmann::json status() const;
  // Waits until every replica has caught up and has all its blobs, and gives that status.
  nlohmann::json await_health() const;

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

  void await_caller(int caller);
  void check_processes() const;

  RigOptions options_;
  Recorder recorder_;
  Proxy proxy_;
  config::Cluster cluster_;
  std::map<int, std::unique_ptr<testing::Process>> nodes_;
  std::map<int, Caller> callers_;
  int last_caller_ = kOperator;
};

}  // namespace tarn::faults
