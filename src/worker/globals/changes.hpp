// The contents of a capture. All addresses are the caller's.
#pragma once

#include <vector>

#include "worker/globals/address_space.hpp"

namespace tarn::globals {

// Which of the tables that the static initialisers made a worker is to have made alike. The rest of
// their results count as changes.
enum class Tables : std::uint8_t { kLarge, kHuge, kNone };

// Heap blocks that were allocated before main are copied up to this much in all.
inline constexpr std::size_t kMaxCopiedTableBytes = std::size_t{16} << 20;

struct Changes {
  std::uint64_t build = 0;  // Of the executable and its own libraries.
  Tables tables = Tables::kLarge;
  std::uint64_t fingerprint = 0;  // Of those tables.

  // What the changed words lie in or point into. Each list is sorted.
  std::vector<Range> modules;
  std::vector<Range> start_blocks;  // Heap blocks of which the worker made its own before main.
  std::vector<Range> copies;        // Heap blocks that the worker must make.
  std::vector<Range> foreign;       // Mappings that hold things which don't travel.

  std::vector<Range> runs;
  std::vector<Word> words;      // The contents of the runs, in order.
  std::vector<Range> withheld;  // Pages that changed, but are too many to send.
  TARN_FIELDS(build, tables, fingerprint, modules, start_blocks, copies, foreign, runs, words,
              withheld)
};

}  // namespace tarn::globals
