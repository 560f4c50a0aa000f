#include "node/worker_ends.hpp"

#include <fstream>

namespace tarn::node {

std::uint64_t oom_kills() {
  std::ifstream counters("/proc/vmstat");
  std::uint64_t count = 0;
  for (std::string name; counters >> name >> count;)
    if (name == "oom_kill") return count;
  return 0;
}

}  // namespace tarn::node
