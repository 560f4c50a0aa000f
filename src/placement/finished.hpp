// The iterations that earlier tries have finished, among those that start at one worker.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

namespace tarn::placement {

// An iteration is a position in its block of the loop.
class Finished {
 public:
  bool empty() const { return blocks_.empty(); }

  // False if any lies outside the block, or is known already and so would count twice.
  [[nodiscard]] bool add(std::uint64_t block, std::uint32_t block_size, std::uint32_t first,
                         std::uint32_t count);
  // Likewise for single ones. Each is `high` and one of `lows`, which together are a block and then
  // `position_bits` of a position. `size_of` gives 0 for a block that may have none.
  [[nodiscard]] bool add_singles(std::uint32_t high, std::span<const std::uint32_t> lows,
                                 int position_bits,
                                 absl::FunctionRef<std::uint32_t(std::uint64_t)> size_of);

  // The first position from `first` on that is finished, or is not. Or else `end`.
  std::uint32_t find(std::uint64_t block, std::uint32_t first, std::uint32_t end,
                     bool is_finished) const;
  // `words` has eight bytes for each iteration from `first` on. Takes out those of finished ones,
  // and returns how many are left.
  std::size_t remove_from(std::uint64_t block, std::uint32_t first,
                          std::span<std::byte> words) const;

 private:
  struct Marks {
    std::uint32_t size = 0;
    std::uint32_t count = 0;
    std::vector<std::uint64_t> bits;  // None once the block is whole.

    bool has(std::uint32_t k) const { return bits.empty() || (bits[k / 64] >> k % 64 & 1) != 0; }
  };

  absl::flat_hash_map<std::uint64_t, Marks> blocks_;
};

}  // namespace tarn::placement
