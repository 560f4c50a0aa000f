// The geometry of a reduction along axes.
#pragma once

#include "tarn/detail/axes.hpp"

namespace tarn::library {

// The blocks along the kept axes, or along the reduced ones.
detail::Lattice blocks_along(const detail::AxisPlan& plan, bool kept);

// The first index of each strip under the block at these coordinates.
detail::Lattice strips_under(const detail::AxisPlan& plan, const detail::Point4& block);

inline Index strips_in_bundle(const detail::AxisPlan& plan) {
  return plan.is_kept.back() ? 1 : detail::kStripResults;
}

}  // namespace tarn::library
