// In the caller: whether one capture can stand for an earlier one.
//
// Main's blocks travel as whole pages, so captures differ once it has allocated anything beside
// them, as every loop's call does.
#pragma once

#include "base/buffer.hpp"
#include "process_state/globals/address_space.hpp"

namespace tarn::globals {

// Just after the capture: the places in its pages that hold no block, in order.
std::vector<Range> free_places_in(const Buffer& captured);

// Whether they differ only in those places of the earlier one.
bool can_stand_for(const Buffer& later, const Buffer& earlier, std::span<const Range> free_then);

}  // namespace tarn::globals
