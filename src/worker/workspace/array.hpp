// An open array, and its elements as bits.
#pragma once

#include <cstring>
#include <string>

#include "base/layout/layout.hpp"
#include "store/catalog/records.hpp"

namespace tarn::workspace {

using detail::Bits;
using detail::Point4;
using detail::Slot;
using layout::Place;

// An array with such an ID exists only in a workspace. It starts as zeros, and is never saved.
inline constexpr std::uint64_t kFirstTransientId = std::uint64_t{1} << 63;
// What messages call one that tarn::temporary has made.
inline constexpr const char* kNameOfTemporaries = "(temporary)";

struct ArraySpec {
  Slot slot = detail::kNoSlot;
  ArrayId id{};
  std::string name;
  ElementType type = ElementType::float64;
  catalog::LayoutSpec layout;
  TARN_FIELDS(slot, id, name, type, layout)

  bool is_transient() const { return number(id) >= kFirstTransientId; }
  bool is_temporary() const { return is_transient() && name == kNameOfTemporaries; }
};

struct OpenArray {
  explicit OpenArray(ArraySpec given)
      : spec(std::move(given)),
        layout(spec.layout),
        shape(layout.block_shape(spec.type)),
        element_size(size_of(spec.type)) {}

  // The message for an index that the layout doesn't contain.
  std::string out_of_bounds(const Point4& index) const {
    return fmt::format("index {} is out of bounds for \"{}\", whose extents are {}",
                       layout.text_of(index), spec.name, layout.text_of(spec.layout.extents));
  }

  bool has_box(const Point4& first, const Point4& count) const {
    for (int a = 0; a < kMaxRank; ++a)
      if (first[a] < 0 || count[a] < 0 || count[a] > spec.layout.block[a] - first[a]) return false;
    return true;
  }

  Bits load(const std::byte* block, std::uint32_t offset) const {
    Bits bits = 0;
    with_size([&](auto size) { std::memcpy(&bits, block + std::size_t{offset} * size, size); });
    return bits;
  }
  void store(std::byte* block, std::uint32_t offset, Bits bits) const {
    with_size([&](auto size) { std::memcpy(block + std::size_t{offset} * size, &bits, size); });
  }
  // A constant size turns a copy into one instruction.
  template <class Function>
  void with_size(Function function) const {
    if (element_size == 8) return function(std::integral_constant<std::size_t, 8>{});
    if (element_size == 4) return function(std::integral_constant<std::size_t, 4>{});
    if (element_size == 2) return function(std::integral_constant<std::size_t, 2>{});
    function(std::integral_constant<std::size_t, 1>{});
  }

  ArraySpec spec;
  layout::Layout layout;
  codec::BlockShape shape;
  std::size_t element_size;
};

inline constexpr const char* kDeadHandle =
    "an array's handle was used after the array was removed, or extended and opened anew, or it "
    "was never opened, or it was a temporary of another step or thread";
inline Status dead_handle() { return {Code::kInvalid, kDeadHandle, Reason::kDeadHandle}; }

}  // namespace tarn::workspace
