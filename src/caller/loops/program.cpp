#include "caller/loops/program.hpp"

#include "base/os/process.hpp"

namespace tarn::loops {

std::size_t machine_memory_bytes() {
  static const std::size_t kBytes = os::available_memory();
  return kBytes;
}

std::size_t Program::most_kept_bytes() const {
  const std::size_t in_workers =
      connection->worker_memory_bytes() * connection->map()->members.size();
  return std::min(machine_memory_bytes() / 2, in_workers > 0 ? in_workers : SIZE_MAX);
}

Result<catalog::LayoutSpec> layout_for(const Program& program, const detail::AnyDomain& domain) {
  const auto map = program.connection->map();
  return layout::plan_loop(domain, map->share_count(), map->groups_per_share,
                           program.arrays.layouts());
}

}  // namespace tarn::loops
