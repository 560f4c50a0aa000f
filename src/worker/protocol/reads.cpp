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

bool answers(const Gather::Reply& reply, const Gather& request, const workspace::Snapshot& arrays) {
  return reply.values.size() ==
         request.addresses.size() / AddressForm(*arrays.array(request.slot)).size * sizeof(Bits);
}

bool answers(const FetchParts::Reply& reply, const FetchParts& request,
             const workspace::Snapshot& arrays) {
  return std::ranges::equal(
      reply.values, request.parts, [&](const Buffer& values, const auto& part) {
        const auto& [slot, boxes] = part;
        std::size_t elements = 0;
        for (const std::byte *at = boxes.data(), *end = at + boxes.size(); at != end;)
          elements += detail::unpack<FetchParts::BoxOfBlock>(at).box().size();
        return values.size() == elements * arrays.array(slot)->element_size;
      });
}

// Decoding checks the size of what was encoded.
bool answers(const FetchBlock::Reply& reply, const FetchBlock& request,
             const workspace::Snapshot& arrays) {
  const workspace::OpenArray& array = *arrays.array(request.slot);
  const detail::Lattice box{.count = request.box ? request.box->second : array.spec.layout.block};
  return reply.contents.empty() || request.encoded ||
         reply.contents.size() == box.size() * array.element_size;
}

}  // namespace tarn::worker
