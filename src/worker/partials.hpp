// Combines a reduction's partial results, in an order that depends on their indices alone.
#pragma once

#include <map>
#include <vector>

#include "worker/outcome.hpp"

namespace tarn::worker {

// An ordered reduction cuts the domain into row-major chunks of this many iterations, folds each
// from the left, and combines them in a binary tree. Changing this changes users' answers.
inline constexpr Index kOrderedChunk = 2048;

// Its members run the user's operator, and pass on what that throws.
class Partials {
 public:
  Partials(const detail::Kernel& kernel, const void* state) : kernel_(kernel), state_(state) {}

  void add(Partial partial);
  std::vector<Partial> take();
  // Once all have been added. It has no bytes if there were none.
  Partial total();

 private:
  const detail::Kernel& kernel_;
  const void* state_;
  std::map<std::uint64_t, Partial> held_;  // By first chunk.
};

// Of the answer that this partial result gives. It runs none of the user's code.
std::uint64_t hash_of_answer(const detail::Kernel& kernel, const Partial& partial);

enum class Merge : std::uint8_t { kAsFarAsPossible, kToOne };

// Merges the outcome's partial results. What the user's operator throws becomes its failure.
void merge_partials(const detail::Kernel& kernel, const Buffer& packed, Merge how,
                    Outcome& outcome);

}  // namespace tarn::worker
