#include "store/blocks/elements.hpp"

#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

namespace tarn::blocks {
namespace {

Bits truncated(Bits bits, ElementType type) {
  return bits & (~Bits{0} >> (64 - 8 * size_of(type)));
}

// Processors disagree about which NaN a sum gives, and replicas must not.
template <class Float, class Word>
Bits float_sum(Bits a, Bits b) {
  const Float sum =
      std::bit_cast<Float>(static_cast<Word>(a)) + std::bit_cast<Float>(static_cast<Word>(b));
  return std::bit_cast<Word>(std::isnan(sum) ? std::numeric_limits<Float>::quiet_NaN() : sum);
}

Bits sum(Bits a, Bits b, ElementType type) {
  if (type == ElementType::float32) return float_sum<float, std::uint32_t>(a, b);
  if (type == ElementType::float64) return float_sum<double, std::uint64_t>(a, b);
  return truncated(a + b, type);
}

}  // namespace

std::optional<Bits> value_after(const ElementOp& op, Bits old) {
  const ElementType type = op.shape.type;
  switch (op.kind) {
    case ElementOp::Kind::kWrite:
      return truncated(op.operand, type);
    case ElementOp::Kind::kFetchAdd:
      return sum(old, op.operand, type);
    case ElementOp::Kind::kCompareExchange:
      if (truncated(old, type) != truncated(op.expected, type)) return std::nullopt;
      return truncated(op.operand, type);
    default:
      return std::nullopt;
  }
}

Bits element_at(Bytes values, ElementType type, std::uint32_t offset) {
  const std::size_t size = size_of(type);
  TARN_CHECK(offset < values.size() / size);
  Bits bits = 0;
  std::memcpy(&bits, values.data() + offset * size, size);
  return bits;
}

void apply_patch(const Patch& patch, ElementType type, std::span<std::byte> values) {
  const std::size_t size = size_of(type);
  for (std::size_t i = 0; i < patch.offsets.size(); ++i) {
    const std::size_t position = patch.offsets[i] * size;
    if (position + size <= values.size()) std::memcpy(&values[position], &patch.values[i], size);
  }
}

}  // namespace tarn::blocks
