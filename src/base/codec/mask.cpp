#include "base/codec/mask.hpp"

#include <zstd.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/codec/bit_stream.hpp"

namespace tarn::codec {
namespace {

constexpr std::size_t kSampleSize = 128;
// Between masked elements, runs shorter than this on average are always packed.
constexpr std::size_t kShortRun = 8;

std::size_t words_for(std::size_t bits) { return (bits + 63) / 64; }

// Calls `visit(first, end, is_set)` for each run of like bits, in order.
template <class Visit>
void for_each_run(const Word* bitmap, std::size_t bits, Visit visit) {
  std::size_t first = 0;
  bool is_set = false;
  for (std::size_t at = 0; at < bits; at += 64) {
    const Word word = bitmap[at / 64];
    Word edges = (word ^ (word << 1 | Word{is_set})) & low_bits(static_cast<int>(bits - at));
    for (; edges != 0; edges &= edges - 1, is_set = !is_set) {
      const std::size_t end = at + std::countr_zero(edges);
      visit(std::exchange(first, end), end, is_set);
    }
  }
  visit(first, bits, is_set);
}

template <class Bits>
void fill(std::byte* values, std::size_t first, std::size_t end, Bits value) {
  for (std::size_t i = first; i < end; ++i) store(values, i, value);
}

std::size_t count_set(const Word* bitmap, std::size_t bits) {
  std::size_t count = 0;
  for (std::size_t i = 0; i < words_for(bits); ++i) {
    count += std::popcount(bitmap[i] & low_bits(static_cast<int>(bits - 64 * i)));
  }
  return count;
}

BlockShape row_of(ElementType type, std::size_t count) {
  return {type, {1, 1, 1, static_cast<std::uint32_t>(count)}};
}

// A sample misses a rare NaN or fill value, but the survey doesn't.
template <class Float>
std::optional<Word> find_outlier(Bytes values, const Survey& survey, double usual_size) {
  using Bits = BitsOf<Float>;
  const double largest = std::bit_cast<Float>(static_cast<Bits>(survey.largest));
  if (std::isfinite(largest) && (usual_size == 0 || largest < 0x1p16 * usual_size)) return {};
  for (std::size_t i = 0;; ++i) {
    const auto bits = load<Bits>(values.data(), i);
    if (static_cast<Bits>(bits << 1) >> 1 == survey.largest) return bits;
  }
}

template <class T>
std::optional<Word> choose(Bytes values, const Survey& survey) {
  const std::size_t count = values.size() / sizeof(T);
  std::array<T, kSampleSize> sample{};
  for (std::size_t i = 0; i < kSampleSize; ++i) {
    sample[i] = load<T>(values.data(), sample_index(i, count));
    if (!std::isfinite(sample[i])) return std::bit_cast<BitsOf<T>>(sample[i]);
  }
  std::ranges::sort(sample);
  const auto at = [&](std::size_t i) { return static_cast<double>(sample[i]); };
  if constexpr (std::is_floating_point_v<T>) {
    const auto outlier = find_outlier<T>(values, survey, std::max(-at(0), at(kSampleSize - 1)));
    if (outlier) return outlier;
  }

  // Small integers cost little even where they repeat.
  const std::size_t common = std::is_integral_v<T> ? kSampleSize * 7 / 8 : kSampleSize / 4;
  for (std::size_t begin = 0, end = 0; begin < kSampleSize; begin = end) {
    end = std::ranges::upper_bound(sample, sample[begin]) - sample.begin();
    bool wanted = end - begin >= common;
    if (!wanted && end - begin >= 2 && (begin == 0 || end == kSampleSize)) {
      const double gap = begin == 0 ? at(end) - at(0) : at(begin) - at(begin - 1);
      wanted = 2 * gap > at(kSampleSize - 1) - at(0) && (!std::is_integral_v<T> || gap > 16);
    }
    if (wanted) return std::bit_cast<BitsOf<T>>(sample[begin]);
  }
  return std::nullopt;
}

// Returns the number of runs of masked elements.
template <class Bits>
std::size_t mark(Bytes values, Bits value, Word* bitmap) {
  const std::size_t count = values.size() / sizeof(Bits);
  std::size_t runs = 0;
  for (std::size_t first = 0; first < count; first += 64) {
    std::array<std::byte, 64> flags{};
    for (std::size_t i = 0; i < std::min<std::size_t>(count - first, 64); ++i)
      flags[i] = std::byte{load<Bits>(values.data(), first + i) == value};
    Word word = 0;
    // The product's top byte collects the low bits of eight flags.
    for (int i = 0; i < 8; ++i)
      word |= load<Word>(flags.data(), i) * 0x0102040810204080 >> 56 << 8 * i;
    bitmap[first / 64] = word;
    runs += std::popcount(word & ~(word << 1));
  }
  return runs;
}

template <class Bits>
void copy_rest(Bytes values, const Word* bitmap, Bits value, bool packed, std::byte* rest) {
  Bits held = value;
  for (std::size_t i = 0; held == value; ++i) held = load<Bits>(values.data(), i);
  std::size_t next = 0;
  for_each_run(bitmap, values.size() / sizeof(Bits),
               [&](std::size_t first, std::size_t end, bool masked) {
                 if (masked && packed) return;
                 if (masked) {
                   fill(rest, first, end, first > 0 ? load<Bits>(values.data(), first - 1) : held);
                 } else {
                   std::memcpy(rest + next * sizeof(Bits), values.data() + first * sizeof(Bits),
                               (end - first) * sizeof(Bits));
                 }
                 next += end - first;
               });
}

Buffer compress(const Word* bitmap, std::size_t words, Workspace& workspace) {
  const std::size_t room = ZSTD_compressBound(words * sizeof(Word));
  auto* frame = workspace.take<std::byte>(room);
  const std::size_t size = ZSTD_compress(frame, room, bitmap, words * sizeof(Word), 1);
  if (ZSTD_isError(size) != 0) throw std::bad_alloc();  // It has room, so nothing else can fail.
  return view_of(frame, frame + size);
}

}  // namespace

std::optional<Word> choose_masked_value(ElementType type, Bytes values, const Survey& survey) {
  return with_element_type(type, [&]<class T>(T) { return choose<T>(values, survey); });
}

std::vector<std::pair<Mask, Rest>> take_mask(const BlockShape& shape, Bytes values, Word value,
                                             Workspace& workspace) {
  const std::size_t count = shape.elements();
  Word* bitmap = workspace.take<Word>(words_for(count));
  const std::size_t runs = with_element_type(
      shape.type, [&]<class T>(T) { return mark<BitsOf<T>>(values, value, bitmap); });
  const std::size_t kept = count - count_set(bitmap, count);
  const Buffer frame = compress(bitmap, words_for(count), workspace);

  std::vector<std::pair<Mask, Rest>> ways;
  const auto add = [&](bool packed) {
    const BlockShape rest_shape = packed ? row_of(shape.type, kept) : shape;
    auto* rest = workspace.take<std::byte>(rest_shape.bytes());
    with_element_type(
        shape.type, [&]<class T>(T) { copy_rest<BitsOf<T>>(values, bitmap, value, packed, rest); });
    ways.push_back({{value, packed, frame}, {rest_shape, {rest, rest_shape.bytes()}}});
  };
  // Staying in place keeps neighbours on every axis, but masked elements then cost something.
  const bool mostly_kept = kept > count - count / 32;
  if (mostly_kept || kept >= kShortRun * runs) add(false);
  if (!mostly_kept) add(true);
  return ways;
}

std::optional<MaskReader> MaskReader::open(const Mask& mask, const BlockShape& shape,
                                           std::span<std::byte> values, Workspace& workspace) {
  const std::size_t count = shape.elements();
  const std::size_t size = words_for(count) * sizeof(Word);
  Word* bitmap = workspace.take<Word>(words_for(count));
  if (ZSTD_decompress(bitmap, size, mask.bitmap.data(), mask.bitmap.size()) != size) return {};
  const std::size_t kept = count - count_set(bitmap, count);
  if (kept == 0) return std::nullopt;

  MaskReader reader;
  reader.value_ = mask.value;
  reader.bitmap_ = bitmap;
  reader.values_ = values;
  reader.rest_.shape = mask.packed ? row_of(shape.type, kept) : shape;
  reader.rest_.values = values.last(reader.rest_.shape.bytes());
  return reader;
}

// Packed elements lie at the end of the block, so each is read before its place is written.
void MaskReader::finish() const {
  with_element_type(rest_.shape.type, [*this]<class T>(T) {
    using Bits = BitsOf<T>;
    const bool packed = rest_.values.size() < values_.size();
    const std::byte* next = rest_.values.data();
    for_each_run(
        bitmap_, values_.size() / sizeof(T), [&](std::size_t first, std::size_t end, bool masked) {
          if (masked) return fill(values_.data(), first, end, static_cast<Bits>(value_));
          if (!packed) return;
          std::memmove(values_.data() + first * sizeof(T), next, (end - first) * sizeof(T));
          next += (end - first) * sizeof(T);
        });
  });
}

}  // namespace tarn::codec
