// Chooses the deal, and the blocks, of a domain with the default distribution.
#pragma once

#include <optional>

#include "store/catalog/records.hpp"

namespace tarn::layout {

// `spec` has its extents and shares, and a block of all zeros unless the user has chosen one.
catalog::LayoutSpec with_own_deal(catalog::LayoutSpec spec);

// Spec's block, with a side chosen for each that is 0. They fill the default cell, if there is one.
Point<kMaxRank> completed_block(catalog::LayoutSpec spec);

// Like with_own_deal(), but with each index beside those of `other` that it equals along the axes
// by which `other` is dealt. Empty unless `spec` has those axes, and blocks that fit other's cells.
std::optional<catalog::LayoutSpec> with_deal_of(catalog::LayoutSpec spec,
                                                const catalog::LayoutSpec& other);

}  // namespace tarn::layout
