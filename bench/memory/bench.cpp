#include "bench.hpp"

namespace tarn::testing {

void Bench::start(Index memory_mib) {
  fmt::print("a field of {:.0f} MiB on {} nodes of {} MiB. Bytes are in fields\n", bytes() / kMiB,
             nodes, memory_mib);
  cluster = std::make_shared<LocalCluster>(
      nodes, std::vector<std::string>{"--threads", std::to_string(threads), "--memory",
                                      fmt::format("{}M", memory_mib)});
}

std::vector<pid_t> Bench::pids() const {
  std::vector<pid_t> all(nodes);
  for (int node = 0; node < nodes; ++node) all[node] = cluster->pid(node);
  return all;
}

Cost Bench::time(const std::string& what, const std::function<void()>& work, int cycles) const {
  const Cost cost = measure(pids(), work);
  fmt::print(
      "{}: {:.2f} s, {:.1f} core-s, peak {:.0f} MiB (the node {:.0f}), read {:.2f} and wrote "
      "{:.2f}{}, disks peak at {:.2f}\n",
      what, cost.seconds, cost.core_seconds, cost.peak_bytes / kMiB, cost.node_peak_bytes / kMiB,
      cost.read_bytes / bytes() / cycles, cost.written_bytes / bytes() / cycles,
      cycles > 1 ? " a cycle" : "", cost.peak_disk_bytes / bytes());
  return cost;
}

}  // namespace tarn::testing
