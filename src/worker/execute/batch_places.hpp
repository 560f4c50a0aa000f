// Where a batch's accesses lie, worked out for all of them at once. It needs vectors of 32 bytes.
#pragma once

#include "tarn/detail/records.hpp"
#include "tarn/detail/staged.hpp"
#include "worker/workspace/array.hpp"

namespace tarn::worker {

struct alignas(64) BatchPlaces {
  using Column = std::array<std::uint32_t, detail::staged::kBatch>;

  // In each of these, `count` is a multiple of staged::kGroup.

  // False if any index lies outside the array, or that is cyclic.
  bool locate(const workspace::OpenArray& array, const detail::staged::Coordinates& index,
              Index count);
  // From the exact hints in the first words of records for one block. It gives their indices too.
  void follow_hints(const workspace::OpenArray& array, BlockNumber block,
                    const detail::Lattice& indices, const std::uint64_t* words, Index count,
                    detail::staged::Coordinates& index);

  void copy(Index from, Index to) {
    blocks[to] = blocks[from], offsets[to] = offsets[from], places[to] = places[from];
  }

  Column blocks;
  Column offsets;
  Column places;  // The low bits, from the block's shifted address.
  detail::Slot slot;
};

// The indices in records' first words, along the last `rank` axes.
void decode_indices(const detail::IndexCode& code, int rank, const std::uint64_t* words,
                    Index count, detail::staged::Coordinates& index);
// The highest of the first two words of `count` records.
std::uint64_t highest_word(const std::uint32_t* records, std::size_t words, std::size_t count);
// Whether two lists of `count` words are the same, and whether all of one list's are.
bool are_equal(const void* some, const void* others, Index count);
bool are_alike(const void* words, Index count);

}  // namespace tarn::worker
