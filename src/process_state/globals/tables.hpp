// Groups what the static initialisers wrote into tables, which two processes can compare.
#pragma once

#include <vector>

#include "process_state/globals/address_space.hpp"

namespace tarn::globals {

// A heap block, or some pages of a static array.
struct Piece : Range {
  Area saved;  // A copy of its contents.
  bool is_block = false;
};

// Pieces that point to each other, and to no other heap block that is tracked.
struct Table {
  std::vector<Piece> pieces;
  std::size_t bytes = 0;
  std::uint64_t fingerprint = 0;  // Of their addresses and contents.
};

// Returns the smallest first. Nothing is known of untracked memory, so each pointer to it is erased
// from the copies. It then counts as a change, so a worker gets the caller's bits.
std::vector<Table> join_into_tables(std::vector<Piece> pieces);

}  // namespace tarn::globals
