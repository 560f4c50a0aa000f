// What a step's function has been shown of arrays that a replay may compute otherwise.
//
// The function goes on from what it has seen, and is not run again. So a replay may take the first
// run's place only if it would have shown the same. Runner::replay() checks that.
#pragma once

#include <optional>
#include <vector>

#include "worker/array_effects.hpp"

namespace tarn::loops {

struct Sighting {
  std::size_t position = 0;  // How many of the step's logged operations came before it.
  blocks::BlockSets blocks;
  // None could be taken if it showed in an error. Two replays must then agree with each other.
  std::optional<std::uint64_t> digest;
};

class Sightings {
 public:
  // In order of position.
  std::vector<Sighting>& all() { return all_; }
  // The first that comes at this position or later.
  std::size_t first_from(std::size_t position) const;
  std::optional<std::size_t> next_position_after(std::size_t position) const;

  // Those of the blocks that have no digest of their present values.
  blocks::BlockSets unseen(blocks::BlockSets blocks) const;
  void add(Sighting sighting);
  void note_written(const std::set<ArrayId>& arrays);

  // What the operation before this position has read of such arrays.
  void note_inputs(std::size_t position, blocks::BlockSets blocks);
  // Whether one awaits the first of its two replays.
  bool lacks_digest() const;

  // The operations beyond this position are gone, but the function has seen what they made of
  // these arrays.
  void roll_back(std::size_t position, const std::set<ArrayId>& unrepeatable);
  // The latest errors have been hidden from the function.
  void forget_errors();

 private:
  std::vector<Sighting> all_;
  std::vector<Sighting> inputs_;
  blocks::BlockSets seen_;
};

}  // namespace tarn::loops
