#include "caller/library/default_layout.hpp"

#include "caller/library/runtime.hpp"

namespace tarn::library {

detail::Point4 default_block(int rank, const detail::Point4& extents) {
  const std::string what = "finding the default layout";
  const auto map = program(what).connection->map();
  const detail::AnyDomain domain{.rank = rank, .extents = extents};
  return checked(what, layout::plan(domain, map->share_count(), map->groups_per_share)).block;
}

}  // namespace tarn::library
