// The loops that the placement benchmark times. Each checks its answers, and throws if one is
// wrong.
#pragma once

#include <cstdint>
#include <tarn/tarn.hpp>
#include <vector>

#include "nightly/model.hpp"

namespace placement {

using tarn::Index;
using Word = std::uint64_t;

// One kind of call.
struct Shape {
  Index argument_bytes = 0;
  Index reads = 1;  // Elements of one block.
  Index body_ns = 0;
  bool skewed = false;  // Placed as the nightly run's are, or else evenly.
  Index passes = 1;     // How often it reads each element.
};

// Three ways to write one reduction of scattered reads.
enum class Lookups : std::uint8_t { kShipped, kSuspended, kInOrder };

class Workload {
 public:
  // Opens a field of the nightly run's medium size, or makes it, and has its owners load it.
  Workload();

  void set_seed(Word seed) { size_.seed = seed; }
  Index nightly_calls() const { return size_.calls(); }

  // These return seconds. Only writes() counts the time to save.
  double calls(Index count, const Shape& shape) const;
  // Three sites with large arguments, a large footprint and a heavy body, and one that varies.
  double mix(Index count) const;
  double writes(Index count, bool skewed) const;
  double scattered_reads(Index count) const;
  double lookups(Index count, bool skewed, Lookups form) const;
  double plain_loop(Index count, Index body_ns) const;
  // One `on` outside any loop.
  double single_call(Index k, const Shape& shape) const;
  // A loop that writes nothing.
  void reduce_calls(Index count, const Shape& shape) const;

 private:
  nightly::Size size_{.lat = 1280, .lon = 2560};
  tarn::Array<Word, 3> field_;
};

}  // namespace placement
