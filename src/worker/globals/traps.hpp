// Makes a worker fault on any use of memory that only the caller has.
#pragma once

#include "worker/globals/address_space.hpp"

namespace tarn::globals::traps {

// Added to a pointer, gives one into the kernel's half of the address space with the same low bits.
inline constexpr Address kPoison = 0xffff'8000'0000'0000;

// Keeps anything from being mapped in `range`, until clear(). False if something already is.
bool reserve(const Range& range);

// Declares that pointers into `range` have had kPoison added.
void note_poisoned(const Range& range);

void note_withheld(const Range& range);

void clear();

}  // namespace tarn::globals::traps
