// Whether a worker could follow the pointers that some of the program's variables hold.
#pragma once

#include <span>

#include "process_state/globals/address_space.hpp"

namespace tarn::globals {

// Of the heap blocks that main has allocated, a launch carries no more than this.
inline constexpr std::size_t kMostOfMainsBytes = std::size_t{64} << 20;

struct Pointers {
  Range place;
  int depth = 1;  // How many are followed, one after another.
};

// False if one may lead to memory that doesn't travel, or if it would take long to tell.
bool lead_to_what_travels(std::span<const Pointers> all);

}  // namespace tarn::globals
