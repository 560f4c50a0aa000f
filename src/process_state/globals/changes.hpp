// What passes between a caller and its workers. Addresses are the same in both.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "process_state/globals/address_space.hpp"
#include "process_state/globals/linear_algebra.hpp"

namespace tarn::globals {

// Which of the tables that the static initialisers made a worker is to have made alike. The rest of
// their results count as changes.
enum class Tables : std::uint8_t { kLarge, kHuge, kNone };

// Heap blocks that initialisers or bodies allocated are copied up to this much in all.
inline constexpr std::size_t kMaxCopiedTableBytes = std::size_t{16} << 20;

// The contents of some areas.
struct Runs {
  std::vector<Range> places;
  std::vector<Word> words;
  TARN_FIELDS(places, words)

  void add(Area area);
  void add_differences(const Snapshot::Part& part);
  // Whether the places are whole words, and as many as there are.
  bool is_well_formed() const;
  // Puts the words in their places. False if `is_allowed` refuses one, or they are malformed.
  bool write(absl::FunctionRef<bool(const Range&)> is_allowed) const;
};

struct Changes {
  std::uint64_t build = 0;  // Of the executable and its own libraries.
  Tables tables = Tables::kLarge;
  std::uint64_t fingerprint = 0;  // Of those tables.

  std::vector<std::string> libraries;  // The file names of the system libraries that travel.
  LinearAlgebra linear_algebra;

  std::vector<Range> blocks;    // Heap blocks that travel, but for main's.
  std::vector<Range> pages;     // Those of main's blocks.
  std::vector<Range> taken;     // All the blocks that bodies have left to the caller.
  std::vector<Range> foreign;   // Mappings that words may point into, and that don't travel.
  std::vector<Range> withheld;  // Pages that changed, but are too many to send.
  Runs runs;
  TARN_FIELDS(build, tables, fingerprint, libraries, linear_algebra, blocks, pages, taken, foreign,
              withheld, runs)
};

// What __cxa_atexit was given, as for the destructor of a static.
struct ExitCall {
  Address function = 0;
  Address argument = 0;
  Address module = 0;
  TARN_FIELDS(function, argument, module)
};

// What bodies changed, for the caller.
struct Writes {
  Runs runs;
  std::vector<Word> before;  // For each word of `runs`.
  Runs allocated;            // Each place is a new heap block.
  std::vector<Address> freed;
  std::vector<ExitCall> exit_calls;
  TARN_FIELDS(runs, before, allocated, freed, exit_calls)

  bool empty() const {
    return runs.places.empty() && allocated.places.empty() && freed.empty() && exit_calls.empty();
  }
};

}  // namespace tarn::globals
