// The last call of mktime in a parallel loop, which the program repeats. The C library's next
// search starts from the offset that this one found, and that decides a time which comes twice.
#pragma once

#include <ctime>
#include <limits>

#include "base/wire.hpp"
#include "tarn/types.hpp"

namespace tarn::ambient {

struct MadeTime {
  static constexpr Index kAnywhere = std::numeric_limits<Index>::max();

  Index iteration = -1;  // Negative if there was no call.
  // Rises with each call of a worker, and is 0 if its place in the iteration is unknown.
  std::uint64_t order = 0;
  std::int64_t local_seconds = 0;
  int is_summer = 0;
  std::int64_t offset = 0;
  bool is_in_doubt = false;      // A call that found another offset may have come later.
  bool do_offsets_vary = false;  // Among all calls.
  TARN_FIELDS(iteration, order, local_seconds, is_summer, offset, is_in_doubt, do_offsets_vary)

  static MadeTime of(std::tm given, std::time_t result);

  void add(const MadeTime& other);
  void repeat() const;
};

// A worker's. It is called from a parallel body.
inline void (*note_made_time)(MadeTime) = nullptr;

}  // namespace tarn::ambient
