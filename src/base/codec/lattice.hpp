// Finds integers that lie close to evenly spaced points, as values unpacked from int16 do.
#pragma once

#include <optional>

#include "base/codec/elements.hpp"

namespace tarn::codec {

// Point k lies at origin + k * (step + step_fraction / 2^64), rounded.
struct Lattice {
  Word origin = 0;
  Word step = 0;
  Word step_fraction = 0;
  TARN_FIELDS(origin, step, step_fraction)
};

// Judges by a sample.
std::optional<Lattice> find_lattice(std::span<const Word> values);

// Replaces each value by the number of its nearest point, and gives its distance from that.
void to_points(Lattice lattice, std::span<Word> values, Word* offsets);
void from_points(Lattice lattice, std::span<Word> values, const Word* offsets);

}  // namespace tarn::codec
