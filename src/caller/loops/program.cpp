#include "caller/loops/program.hpp"

#include <unistd.h>

namespace tarn::loops {

std::size_t machine_memory_bytes() {
  static const std::size_t kBytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return kBytes;
}

std::size_t Program::most_kept_bytes() const {
  const std::size_t in_workers =
      connection->worker_memory_bytes() * connection->map()->members.size();
  return std::min(machine_memory_bytes() / 2, in_workers > 0 ? in_workers : SIZE_MAX);
}

Result<catalog::LayoutSpec> layout_for(const Program& program, const detail::AnyDomain& domain) {
  const auto map = program.connection->map();
  Result<catalog::LayoutSpec> planned =
      layout::plan(domain, map->groups.size() / map->groups_per_share, map->groups_per_share);
  if (!planned.ok()) return planned;
  for (const auto& [slot, array] : program.arrays.census().live) {
    const catalog::LayoutSpec& held = array->spec.layout;
    if (held.rank == planned->rank && held.extents == planned->extents &&
        held.distribution == planned->distribution && held.block == planned->block)
      return held;
  }
  return planned;
}

}  // namespace tarn::loops
