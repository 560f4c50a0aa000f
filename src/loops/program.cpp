#include "loops/program.hpp"

namespace tarn::loops {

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
