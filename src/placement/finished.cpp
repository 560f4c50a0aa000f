#include "placement/finished.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

namespace tarn::placement {

bool Finished::add(std::uint64_t block, std::uint32_t block_size, std::uint32_t first,
                   std::uint32_t count) {
  if (count == 0 || first >= block_size || count > block_size - first) return false;
  Marks& marks = blocks_[block];
  marks.size = block_size;
  if (count > block_size - marks.count) return false;
  if (count < block_size) {
    marks.bits.resize((block_size + 63) / 64);
    for (std::uint32_t k = first, end = first + count; k < end; k = k / 64 * 64 + 64) {
      const std::uint64_t bits = ~std::uint64_t{0} >> (64 - std::min(end - k, 64U)) << k % 64;
      if ((marks.bits[k / 64] & bits) != 0) return false;
      marks.bits[k / 64] |= bits;
    }
  }
  marks.count += count;
  if (marks.count == block_size) marks.bits = std::vector<std::uint64_t>();
  return true;
}

// All but a block's first and last take the short way, on which misses of the cache overlap.
bool Finished::add_singles(std::uint32_t high, std::span<const std::uint32_t> lows,
                           int position_bits,
                           absl::FunctionRef<std::uint32_t(std::uint64_t)> size_of) {
  for (const std::uint32_t low : lows) {
    const std::uint64_t block = (std::uint64_t{high} << 32 | low) >> position_bits;
    const std::uint32_t position = low & ((std::uint64_t{1} << position_bits) - 1);
    const auto found = blocks_.find(block);
    if (found == blocks_.end() || found->second.count + 1 >= found->second.size) [[unlikely]] {
      if (!add(block, size_of(block), position, 1)) return false;
      continue;
    }
    Marks& marks = found->second;
    if (position >= marks.size || marks.has(position)) return false;
    marks.bits[position / 64] |= std::uint64_t{1} << position % 64;
    ++marks.count;
  }
  return true;
}

std::uint32_t Finished::find(std::uint64_t block, std::uint32_t first, std::uint32_t end,
                             bool is_finished) const {
  const auto found = blocks_.find(block);
  if (found == blocks_.end() || found->second.bits.empty())
    return (found != blocks_.end()) == is_finished ? first : end;
  for (std::uint32_t k = first; k < end; k = k / 64 * 64 + 64) {
    const std::uint64_t word = found->second.bits[k / 64];
    if (const std::uint64_t wanted = (is_finished ? word : ~word) >> k % 64; wanted != 0)
      return std::min(k + std::countr_zero(wanted), end);
  }
  return end;
}

std::size_t Finished::remove_from(std::uint64_t block, std::uint32_t first,
                                  std::span<std::byte> words) const {
  constexpr std::size_t kSize = sizeof(std::uint64_t);
  const std::size_t count = words.size() / kSize;
  const auto found = blocks_.find(block);
  if (found == blocks_.end()) return count;
  std::size_t left = 0;
  for (std::uint32_t k = 0; k < count; ++k) {
    std::memmove(&words[left * kSize], &words[k * kSize], kSize);
    left += found->second.has(first + k) ? 0 : 1;
  }
  return left;
}

}  // namespace tarn::placement
