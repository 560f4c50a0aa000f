// Records that are easy to tell apart: each holds a serial number, and its block's.
#pragma once

#include <map>
#include <set>

#include "worker/exchange/routes.hpp"

namespace tarn::exchange {

inline constexpr RecordType kReads{.slot = 1};

using Contents = std::map<std::uint32_t, std::multiset<Word>>;  // Serial numbers, by block.

inline void add(RecordSorter& sorter, std::uint32_t block, Word serial) {
  Word* record = sorter.add(block);
  std::fill_n(record, sorter.type().words(), block);
  record[0] = serial;
}

// A record that is filed under the wrong block, or torn, is noted under block ~0.
inline void note(Contents& contents, RecordType type, std::uint32_t block, Bytes records) {
  for (const std::byte* in = records.data(); in < records.data() + records.size();) {
    const auto serial = detail::unpack<Word>(in);
    bool is_whole = true;
    for (std::size_t k = 1; k < type.words(); ++k) is_whole &= detail::unpack<Word>(in) == block;
    contents[is_whole ? block : ~0U].insert(serial);
  }
}

inline UnpackedRecords all_in(const RecordSorter& sorter, std::uint64_t blocks) {
  return {sorter.type(),
          {.block_bits = range_bits(blocks), .place_bits = 21},
          sorter.blocks(),
          sorter.records()};
}

inline Batch batch_of(const RecordSorter& sorter, std::uint64_t blocks) {
  return *Batch::parse(write_batch(all_in(sorter, blocks), Access::kAtHome));
}

}  // namespace tarn::exchange
