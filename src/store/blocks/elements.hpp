// Arithmetic on single elements, whatever their type.
#pragma once

#include <optional>
#include <span>

#include "store/blocks/records.hpp"

namespace tarn::blocks {

// The value that `op` stores in an element that holds `old`, if it stores one.
std::optional<Bits> value_after(const ElementOp& op, Bits old);

// An element of a decoded block. `offset` must lie within it.
Bits element_at(Bytes values, ElementType type, std::uint32_t offset);

// Ignores offsets that lie outside the block.
void apply_patch(const Patch& patch, ElementType type, std::span<std::byte> values);

}  // namespace tarn::blocks
