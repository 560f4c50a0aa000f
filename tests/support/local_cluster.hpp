// A cluster of real node processes for one test. Link tarn_test_support.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "support/process.hpp"
#include "support/scratch.hpp"

namespace tarn::testing {

// Members throw std::runtime_error if they fail. The nodes are ended and their folder is removed
// on destruction, and also if the test process dies. After a failed test their logs are printed.
class LocalCluster {
 public:
  // Returns once the nodes serve. `options` go to `tarn up`; --threads is 2 unless they give it.
  explicit LocalCluster(int nodes = 3, const std::vector<std::string>& options = {});
  ~LocalCluster();

  int size() const { return size_; }
  std::filesystem::path folder() const { return scratch_.path() / "cluster"; }
  std::filesystem::path node_folder(int node) const;
  // The value for TARN_CLUSTER.
  std::filesystem::path config() const { return folder() / "cluster.toml"; }

  // A command that has TARN_CLUSTER set to this cluster.
  Command command(std::vector<std::string> arguments) const;
  // Runs `tarn ARGUMENTS` against this cluster.
  Outcome tarn(std::vector<std::string> arguments) const;

  // Issues a user's key, unless it has already, and gives their value for TARN_CLUSTER.
  std::filesystem::path issue_key(const std::string& user) const;

  pid_t pid(int node) const;
  void kill(int node) const;  // With SIGKILL. Returns once the node is gone.
  void pause(int node) const;
  void resume(int node) const;
  // Starts one node that is down, and returns once it listens: it may not have caught up.
  void restart(int node) const;
  // Starts all the nodes that are down, and returns once every group serves.
  void restart() const;

 private:
  Scratch scratch_;
  int size_;
};

// The value of TARN_POLICY that is the same, but keeps small steps from running in the program.
inline std::string on_workers(const std::string& policy) {
  return policy == "adaptive" ? "workers" : policy;
}

}  // namespace tarn::testing
