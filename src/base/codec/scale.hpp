// Turns elements into integers that are as smooth as the elements, and back.
#pragma once

#include "base/codec/elements.hpp"

namespace tarn::codec {

// Integer elements are only widened, and ignore this.
struct Scale {
  enum class Kind : std::uint8_t {
    kOrdered = 0,     // A float's bits, in the order of its value. This suits any float.
    kFixedPoint = 1,  // A count of units, rounded towards zero. It has no kinks at powers of two.
  };

  Kind kind = Kind::kOrdered;
  std::uint8_t zero_bits = 0;  // How many low bits are clear in every element.
  std::int16_t unit = 0;       // The unit is 2 to this power.
  // If not 0, elements have up to this many bits below the unit, which are kept as their tails.
  std::uint8_t tail_bits = 0;
  TARN_FIELDS(kind, zero_bits, unit, tail_bits)
};

// What one pass finds out about a block of floats.
struct Survey {
  Word largest = 0;  // The bits of the largest magnitude. NaNs are above infinity.
  Word any_bits = 0;
  std::int64_t lowest_bit = 0;  // The lowest power of two in any element. For -0, very low.
};

Survey survey(ElementType type, Bytes values);
Scale choose_scale(ElementType type, Bytes values, const Survey& survey);
bool is_valid(ElementType type, const Scale& scale);

void to_integers(ElementType type, const Scale& scale, Bytes values, Word* integers);
// For a scale that was chosen for other values of this type. False unless it is fixed point, loses
// no bit of these, and wastes none.
bool to_integers_if_exact(ElementType type, const Scale& scale, Bytes values, Word* integers);
// They may lie where the values go, if those are as wide.
void from_integers(ElementType type, const Scale& scale, const Word* integers,
                   std::span<std::byte> values);

Buffer cut_tails(ElementType type, const Scale& scale, Bytes values, Workspace& workspace);
// Call after from_integers(). False if `tails` is malformed.
bool join_tails(ElementType type, const Scale& scale, Bytes tails, std::span<std::byte> values);

}  // namespace tarn::codec
