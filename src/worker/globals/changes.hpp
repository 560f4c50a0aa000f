// What passes between a caller and its workers. Addresses are the same in both.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "worker/globals/address_space.hpp"
#include "worker/globals/linear_algebra.hpp"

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
  // Puts the words in their places. False if `is_allowed` refuses one, or they are malformed.
  bool write(absl::FunctionRef<bool(const Range&)> is_allowed) const;
};

struct Changes {
  std::uint64_t build = 0;  // Of the executable and its own libraries.
  Tables tables = Tables::kLarge;
  std::uint64_t fingerprint = 0;  // Of those tables.

  std::vector<std::string> libraries;  // The file names of the system libraries that travel.
  LinearAlgebra linear_algebra;
  bool has_open_files = false;  // In NetCDF or HDF5.

  std::vector<Range> blocks;    // Heap blocks that travel, but for main's.
  std::vector<Range> pages;     // Those of main's blocks.
  std::vector<Range> taken;     // All the blocks that bodies have left to the caller.
  std::vector<Range> foreign;   // Mappings that words may point into, and that don't travel.
  std::vector<Range> withheld;  // Pages that changed, but are too many to send.
  Runs runs;
  TARN_FIELDS(build, tables, fingerprint, libraries, linear_algebra, has_open_files, blocks, pages,
              taken, foreign, withheld, runs)
};

// What bodies changed, for the caller.
struct Writes {
  std::vector<Range> allocated;
  Runs runs;
  std::vector<Address> freed;
  TARN_FIELDS(allocated, runs, freed)
};

}  // namespace tarn::globals
