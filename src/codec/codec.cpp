#include "codec/codec.hpp"

#include <cstring>

namespace tarn::codec {
namespace {

constexpr std::byte kVersion{1};

}  // namespace

bool is_valid(const BlockShape& shape) {
  if (size_of(shape.type) == 0) return false;
  std::uint64_t elements = 1;
  for (const std::uint32_t extent : shape.extents) {
    elements *= extent;
    if (elements == 0 || elements > kMaxBlockElements) return false;
  }
  return true;
}

Buffer encode(const BlockShape& shape, Bytes values) {
  TARN_CHECK(is_valid(shape) && values.size() == shape.bytes());
  const MutableBuffer out(values.size() + 1);
  out.data()[0] = kVersion;
  std::memcpy(out.data() + 1, values.data(), values.size());
  return out.freeze();
}

Status decode(const BlockShape& shape, Bytes encoded, std::span<std::byte> values) {
  TARN_CHECK(is_valid(shape) && values.size() == shape.bytes());
  if (encoded.size() != values.size() + 1 || encoded[0] != kVersion) {
    return fault(Code::kCorrupt, "the bytes are not an encoded block of this shape");
  }
  std::memcpy(values.data(), encoded.data() + 1, values.size());
  return {};
}

}  // namespace tarn::codec
