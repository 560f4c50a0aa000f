// The contents of a capture. All addresses are the caller's.
#pragma once

#include <vector>

#include "globals/address_space.hpp"

namespace tarn::globals {

// The state from which the changes are counted.
enum class Origin : std::uint8_t {
  kStarted = 0,  // After the static initialisers.
  kLoaded = 1,   // Before them.
};

struct Changes {
  Origin origin = Origin::kStarted;

  // What the changed words lie in or point into. Each list is sorted.
  std::vector<Range> modules;
  std::vector<Range> start_blocks;  // Heap blocks of which the worker made its own before main.
  std::vector<Range> copies;        // Heap blocks that the worker must make.
  std::vector<Range> foreign;       // Mappings that hold things which don't travel.

  std::vector<Range> runs;
  std::vector<Word> words;      // The contents of the runs, in order.
  std::vector<Range> withheld;  // Pages that changed, but are too many to send.
  TARN_FIELDS(origin, modules, start_blocks, copies, foreign, runs, words, withheld)
};

}  // namespace tarn::globals
