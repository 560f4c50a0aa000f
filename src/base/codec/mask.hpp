// Sets aside one value that would spoil prediction, or that fills much of a block: NaN, a fill
// value, or the zeros of a sparse array.
#pragma once

#include <optional>
#include <vector>

#include "base/codec/scale.hpp"

namespace tarn::codec {

struct Mask {
  Word value = 0;  // Its bits.
  // If so, the other elements are packed into one row. If not, they stay in place, and each masked
  // one repeats the element before it.
  bool packed = false;
  Buffer bitmap;  // A zstd frame. A set bit is a masked element.
  TARN_FIELDS(value, packed, bitmap)
};

// What remains to be encoded.
struct Rest {
  BlockShape shape;
  std::span<std::byte> values;
};

// The bits of a value that is worth masking, judged mostly by a sample.
std::optional<Word> choose_masked_value(ElementType type, Bytes values, const Survey& survey);

// One or both of the ways to take the mask, whichever may be the smaller. Some element must differ
// from `value`.
std::vector<std::pair<Mask, Rest>> take_mask(const BlockShape& shape, Bytes values, Word value,
                                             Workspace& workspace);

class MaskReader {
 public:
  // Empty if the mask is malformed.
  static std::optional<MaskReader> open(const Mask& mask, const BlockShape& shape,
                                        std::span<std::byte> values, Workspace& workspace);

  // Decode into this, and then call finish().
  const Rest& rest() const { return rest_; }
  void finish() const;

 private:
  Word value_ = 0;
  const Word* bitmap_ = nullptr;
  std::span<std::byte> values_;
  Rest rest_;
};

}  // namespace tarn::codec
