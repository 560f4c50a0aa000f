#include "worker/protocol/reads.hpp"

namespace tarn::worker {

Buffer AddressForm::pack(std::span<const std::uint64_t> addresses) const {
  // Each word is written whole, and the next covers what it doesn't need.
  const MutableBuffer packed(addresses.size() * size + sizeof(std::uint64_t));
  std::byte* out = packed.data();
  for (const std::uint64_t address : addresses) {
    const std::uint64_t word =
        address >> kOffsetBits << offset_bits | (address & ((1U << kOffsetBits) - 1));
    std::memcpy(std::exchange(out, out + size), &word, sizeof word);
  }
  return packed.freeze(addresses.size() * size);
}

}  // namespace tarn::worker
