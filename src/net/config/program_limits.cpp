#include "net/config/program_limits.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/os/process.hpp"

namespace tarn::config {
namespace {

constexpr ProgramLimits kModest{2, std::uint64_t{512} << 20};
constexpr std::uint64_t kMostBesideNodes = std::uint64_t{4} << 30;

std::string_view first_label(std::string_view host) { return host.substr(0, host.find('.')); }

// It asks no name server, as there may be hundreds of hosts.
std::uint32_t nodes_here(const Cluster& cluster) {
  std::array<char, 256> own{};
  ::gethostname(own.data(), own.size() - 1);
  return std::ranges::count_if(cluster.nodes, [&](const Node& node) {
    const bool needs_no_name = node.host == "localhost" ||
                               node.host.find(':') != std::string::npos ||
                               node.host.find_first_not_of("0123456789.") == std::string::npos;
    return needs_no_name ? is_this_machine(node.host)
                         : first_label(node.host) == first_label(own.data());
  });
}

}  // namespace

ProgramLimits program_limits(const Cluster& cluster) {
  const std::uint32_t nodes = nodes_here(cluster);
  const ProgramLimits usual =
      nodes == 0 ? kModest : ProgramLimits{nodes * cluster.threads, kMostBesideNodes};
  const std::uint64_t memory = os::available_memory();
  return {std::min(cluster.program_threads.value_or(usual.threads), os::available_cores()),
          std::min(cluster.program_memory_bytes.value_or(std::min(usual.memory_bytes, memory / 4)),
                   memory / 2)};
}

}  // namespace tarn::config
