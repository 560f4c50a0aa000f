// For callers that must tell a layout that was chosen from one that was not.
#pragma once

#include "tarn/domain.hpp"

namespace tarn::library {

// The block that a new array of this rank and these extents gets on this cluster, if none is
// chosen.
detail::Point4 default_block(int rank, const detail::Point4& extents);

}  // namespace tarn::library
