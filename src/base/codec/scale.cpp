#include "base/codec/scale.hpp"

#include <cmath>

#include "base/codec/bit_stream.hpp"
#include "base/exact/terms.hpp"

namespace tarn::codec {
namespace {

using exact::Format;

// Where an element's tail lies among its bits.
struct Tail {
  int shift = 0;
  int count = 0;
};

// An element that is smaller than the unit leaves the integer 0, so its tail is a flag that says
// whether it has any bit set, and then all its bits.
template <class Float>
bool is_below_unit(const Scale& scale, Word bits) {
  using F = Format<Float>;
  return static_cast<int>(bits >> F::kFractionBits & F::kSpecialField) - F::kSpecialField / 2 <
         scale.unit;
}

template <class Float>
Tail tail_of(const Scale& scale, Word bits) {
  using F = Format<Float>;
  const int field = static_cast<int>(bits >> F::kFractionBits & F::kSpecialField);
  const int below_unit = std::max(scale.unit - (field - F::kBias), 0);
  const int count = std::clamp<int>(below_unit - scale.zero_bits, 0, scale.tail_bits);
  return {below_unit - count, count};
}

template <class Float>
Buffer cut(Scale scale, Bytes values, Word* room) {
  BitWriter tails(room);
  for (std::size_t i = 0; i < values.size() / sizeof(Float); ++i) {
    const Word bits = load<BitsOf<Float>>(values.data(), i);
    if (is_below_unit<Float>(scale, bits)) {
      tails.put(bits != 0 ? 1 : 0, 1);
      if (bits != 0) tails.put(bits, 8 * sizeof(Float));
    } else {
      const Tail tail = tail_of<Float>(scale, bits);
      tails.put(bits >> tail.shift & ((Word{1} << tail.count) - 1), tail.count);
    }
  }
  return tails.finish();
}

template <class Float>
bool join(Scale scale, BitReader tails, std::span<std::byte> values) {
  for (std::size_t i = 0; i < values.size() / sizeof(Float); ++i) {
    Word bits = load<BitsOf<Float>>(values.data(), i);
    if (is_below_unit<Float>(scale, bits)) {
      if (tails.get(1) != 0) bits = tails.get(8 * sizeof(Float));
    } else {
      const Tail tail = tail_of<Float>(scale, bits);
      bits |= tails.get(tail.count) << tail.shift;
    }
    store(values.data(), i, static_cast<BitsOf<Float>>(bits));
  }
  return tails.finished();
}

// Roughly how many bits an element costs at this scale, from the differences in some short runs.
template <class Float>
double estimate_bits(const Scale& scale, Bytes values) {
  constexpr std::size_t kRuns = 32;
  constexpr std::size_t kMaxLength = 32;
  const std::size_t count = values.size() / sizeof(Float);
  const std::size_t length = std::min(count, kMaxLength);
  std::array<Word, 2 * kMaxLength> words{};
  double bits = 0;
  for (std::size_t run = 0; run < kRuns; ++run) {
    const Bytes sample = values.subspan(sample_index(run, count - length + 1) * sizeof(Float),
                                        length * sizeof(Float));
    to_integers(element_type_of<Float>, scale, sample, words.data());
    double sum = 0;
    for (std::size_t i = 1; i < length; ++i)
      sum += static_cast<double>(zigzag(words[i] - words[i - 1]));
    bits += std::log2(1 + sum / length);
    if (scale.tail_bits > 0) bits += 8.0 * cut<Float>(scale, sample, words.data()).size() / length;
  }
  return bits / kRuns;
}

template <class Float>
Scale choose(Bytes values, const Survey& survey) {
  using F = Format<Float>;
  const auto zero_bits =
      static_cast<std::uint8_t>(std::countr_zero(survey.any_bits | Word{1} << F::kFractionBits));
  const Scale ordered{Scale::Kind::kOrdered, zero_bits};
  const auto top_field = static_cast<std::int64_t>(survey.largest >> F::kFractionBits);
  // The last place of the largest element. A finer unit wastes bits on it.
  const std::int64_t last_place = top_field - F::kBias + zero_bits;
  if (top_field == F::kSpecialField || last_place - 1 <= -F::kSpecialField / 2) return ordered;

  const auto fixed_point = [&](std::int64_t unit, std::int64_t tail_bits) {
    return Scale{Scale::Kind::kFixedPoint, zero_bits, static_cast<std::int16_t>(unit),
                 static_cast<std::uint8_t>(std::min<std::int64_t>(tail_bits, F::kFractionBits))};
  };
  // Up to one wasted bit is a fair price for having no tails.
  if (survey.lowest_bit >= last_place - 1) return fixed_point(survey.lowest_bit, 0);
  const Scale with_tails = fixed_point(last_place, last_place - survey.lowest_bit);
  // Differences understate how much better fixed point can be predicted.
  constexpr double kHandicap = 1.5;
  return estimate_bits<Float>(with_tails, values) <
                 estimate_bits<Float>(ordered, values) + kHandicap
             ? with_tails
             : ordered;
}

template <class Float>
bool suits(const Scale& scale) {
  using F = Format<Float>;
  return scale.kind <= Scale::Kind::kFixedPoint && scale.zero_bits <= F::kFractionBits &&
         scale.tail_bits <= F::kFractionBits;
}

// Returns `function(Float{})`, or `otherwise` if the type is an integer.
template <class Result, class Function>
Result if_float(ElementType type, Result otherwise, Function function) {
  if (type == ElementType::float32) return function(float{});
  if (type == ElementType::float64) return function(double{});
  return otherwise;
}

}  // namespace

Scale choose_scale(ElementType type, Bytes values, const Survey& survey) {
  return if_float(type, Scale{}, [&]<class Float>(Float) { return choose<Float>(values, survey); });
}

bool is_valid(ElementType type, const Scale& scale) {
  return if_float(type, scale.tail_bits == 0,
                  [&]<class Float>(Float) { return suits<Float>(scale); });
}

Buffer cut_tails(ElementType type, const Scale& scale, Bytes values, Workspace& workspace) {
  if (scale.tail_bits == 0) return {};
  Word* room = workspace.take<Word>(values.size() / sizeof(Word) + values.size() / 256 + 3);
  return if_float(type, Buffer(),
                  [&]<class Float>(Float) { return cut<Float>(scale, values, room); });
}

bool join_tails(ElementType type, const Scale& scale, Bytes tails, std::span<std::byte> values) {
  if (scale.tail_bits == 0) return tails.empty();
  return if_float(type, false,
                  [&]<class Float>(Float) { return join<Float>(scale, BitReader(tails), values); });
}

}  // namespace tarn::codec
