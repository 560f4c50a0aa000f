#include "base/codec/rice.hpp"

#include <numeric>
#include <utility>

#include "base/simd/dispatch.hpp"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/codec/rice.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tarn::codec::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

constexpr std::size_t kStreams = 8;
constexpr std::size_t kGroup = kRiceUnit / 2;
constexpr int kZeroGroup = -1;  // The width of a group of zeros, which has no bits at all.
constexpr int kMaxWidth = 63;
// A change of width is zigzagged and sent in unary, unless it is this large.
constexpr int kWidthEscape = 8;
constexpr int kWidthBits = 7;

using Words = hn::CappedTag<Word, kStreams>;
using Octets = hn::CappedTag<std::uint8_t, kRiceUnit>;
using Vector = hn::Vec<Words>;
constexpr std::size_t kLanes = hn::MaxLanes(Words());
constexpr std::size_t kRowVectors = kStreams / kLanes;  // A row has a word of each stream.
constexpr std::size_t kGroupVectors = kGroup / kLanes;
using Widths = std::array<int, 2>;

// The last row is padding, so that a reader may always load two.
inline std::size_t packed_words(std::size_t bits) { return (bits / 64 + 2) * kStreams; }

// The bits of `value` that `mask` selects, moved together.
HWY_INLINE Word extract_bits(Word value, Word mask) {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
  return _pext_u64(value, mask);
#else
  Word result = 0;
  for (int bit = 0; mask != 0; mask &= mask - 1)
    result |= Word{(value & mask & -mask) != 0} << bit++;
  return result;
#endif
}

HWY_INLINE Word deposit_bits(Word value, Word mask) {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
  return _pdep_u64(value, mask);
#else
  Word result = 0;
  for (; mask != 0; mask &= mask - 1, value >>= 1) result |= mask & -mask & -(value & 1);
  return result;
#endif
}

HWY_INLINE Word residuals_with_bits(Widths widths) {
  return (widths[0] != kZeroGroup ? low_bits(kGroup) : 0) |
         (widths[1] != kZeroGroup ? ~low_bits(kGroup) : 0);
}

// Zigzags a group in place, and gives the logarithm of its mean, at which its unary parts add up to
// less than 64.
HWY_INLINE int zigzag_and_measure(Word* group) {
  const Words d;
  auto sum = hn::Zero(d);
  auto any = hn::Zero(d);
  for (std::size_t i = 0; i < kGroup; i += kLanes) {
    const auto residual = hn::Load(d, group + i);
    const auto sign = hn::BroadcastSignBit(hn::BitCast(hn::RebindToSigned<Words>(), residual));
    const auto value = hn::Xor(hn::Add(residual, residual), hn::BitCast(d, sign));
    hn::Store(value, d, group + i);
    sum = hn::Add(sum, value);
    any = hn::Or(any, value);
  }
  if (HWY_LIKELY(hn::AllTrue(d, hn::Eq(hn::ShiftRight<58>(any), hn::Zero(d))))) {
    const Word total = hn::GetLane(hn::SumOfLanes(d, sum));
    return total == 0 ? kZeroGroup : bit_count(total / kGroup | 1) - 1;
  }
  Word mean = 0;
  for (std::size_t i = 0; i < kGroup; ++i) mean += group[i] / kGroup;
  return bit_count(mean) - 1;
}

// The bits, and their count.
HWY_INLINE std::pair<Word, int> code_of_width(int width, int last) {
  const auto change = static_cast<int>(zigzag(width - last));
  if (HWY_LIKELY(change < kWidthEscape)) return {Word{1} << change, change + 1};
  return {static_cast<Word>(width - kZeroGroup) << kWidthEscape, kWidthEscape + kWidthBits};
}

HWY_INLINE void put_widths(BitWriter& out, Widths widths, int last) {
  const auto [first, first_count] = code_of_width(widths[0], last);
  const auto [second, second_count] = code_of_width(widths[1], widths[0]);
  out.put(first | second << first_count, first_count + second_count);
}

HWY_INLINE int get_width(BitReader& in, int last) {
  const Word bits = in.peek();
  const int change = std::countr_zero(bits);
  if (change < kWidthEscape) {
    in.skip(change + 1);
    return last + static_cast<int>(unzigzag(change));
  }
  in.skip(kWidthEscape + kWidthBits);
  return static_cast<int>(bits >> kWidthEscape & low_bits(kWidthBits)) + kZeroGroup;
}

// Appends fields of up to 64 bits to all the streams at once.
class StreamWriter {
 public:
  HWY_INLINE StreamWriter(Word* packed, std::size_t start)
      : row_(packed + start / 64 * kStreams), used_(start % 64) {
    for (std::size_t v = 0; v < kRowVectors; ++v) open_[v] = hn::Load(Words(), row_ + v * kLanes);
  }
  HWY_INLINE void finish() const {
    for (std::size_t v = 0; v < kRowVectors; ++v) hn::Store(open_[v], Words(), row_ + v * kLanes);
  }

  // The low `width` bits of kRows rows, which fit in a word together.
  template <std::size_t kRows>
  HWY_INLINE void put(const Word* rows, int width) {
    const Words d;
    const auto mask = hn::Set(d, (Word{1} << width) - 1);
    const std::size_t end = used_ + kRows * width;
    const auto unfilled = hn::Set(d, end / 64 - 1);
    for (std::size_t v = 0; v < kRowVectors; ++v) {
      auto field = hn::And(hn::Load(d, rows + (kRows - 1) * kStreams + v * kLanes), mask);
      for (std::size_t row = kRows - 1; row-- > 0;) {
        field = hn::Or(hn::ShiftLeftSame(field, width),
                       hn::And(hn::Load(d, rows + row * kStreams + v * kLanes), mask));
      }
      const auto open = hn::Or(open_[v], hn::ShiftLeftSame(field, used_));
      hn::Store(open, d, row_ + v * kLanes);
      const auto spill = hn::ShiftRightSame(hn::ShiftRight<1>(field), 63 - used_);
      open_[v] = hn::Or(hn::And(open, unfilled), spill);
    }
    row_ += end / 64 * kStreams;
    used_ = end % 64;
  }

 private:
  Vector open_[kRowVectors];
  Word* row_;
  int used_;
};

HWY_INLINE void pack_lows(const Word* group, int width, StreamWriter& out) {
  if (width <= 32) {
    for (std::size_t i = 0; i < kGroup; i += 2 * kStreams) out.put<2>(group + i, width);
  } else {
    for (std::size_t i = 0; i < kGroup; i += kStreams) out.put<1>(group + i, width);
  }
}

// What is left of each value above its low bits.
HWY_INLINE void take_highs(const Word* group, int width, std::uint8_t* highs) {
  Vector high[kGroupVectors];
  for (std::size_t v = 0; v < kGroupVectors; ++v)
    high[v] = hn::ShiftRightSame(hn::Load(Words(), group + v * kLanes), width);
#if HWY_TARGET == HWY_AVX2
  // Highway's own narrowing takes three times as long.
  const auto pair = [&](int v) { return _mm256_packus_epi32(high[v].raw, high[v + 1].raw); };
  const __m256i mixed = _mm256_packus_epi16(_mm256_packus_epi32(pair(0), pair(2)),
                                            _mm256_packus_epi32(pair(4), pair(6)));
  const __m128i even = _mm256_castsi256_si128(mixed);
  const __m128i odd = _mm256_extracti128_si256(mixed, 1);
  _mm256_store_si256(
      reinterpret_cast<__m256i*>(highs),
      _mm256_set_m128i(_mm_unpackhi_epi16(even, odd), _mm_unpacklo_epi16(even, odd)));
#else
  const hn::Rebind<std::uint8_t, Words> narrow;
  for (std::size_t v = 0; v < kGroupVectors; ++v)
    hn::StoreU(hn::TruncateTo(narrow, high[v]), narrow, highs + v * kLanes);
#endif
}

HWY_INLINE Vector load_unaligned(const std::byte* words, std::size_t index) {
  Vector vector;
  std::memcpy(&vector.raw, words + index * sizeof(Word), sizeof vector.raw);
  return vector;
}

HWY_INLINE Vector load_highs(const std::uint8_t* highs) {
#if HWY_TARGET == HWY_AVX2
  return {_mm256_cvtepu8_epi64(_mm_loadu_si32(highs))};
#else
  const auto narrow = hn::LoadU(hn::Rebind<std::uint8_t, Words>(), highs);
  return hn::PromoteTo(Words(), hn::PromoteTo(hn::Rebind<std::uint32_t, Words>(), narrow));
#endif
}

// Undoes StreamWriter::put() from bit `start` of each stream, and then the zigzag.
template <std::size_t kRows>
HWY_INLINE void unpack(const std::byte* packed, std::size_t start, int width,
                       const std::uint8_t* highs, Word* rows) {
  const Words d;
  const auto mask = hn::Set(d, (Word{1} << width) - 1);
  const auto used = static_cast<int>(start % 64);
  for (std::size_t lane = 0; lane < kStreams; lane += kLanes) {
    const auto first = load_unaligned(packed, start / 64 * kStreams + lane);
    const auto second = load_unaligned(packed, (start / 64 + 1) * kStreams + lane);
    auto field = hn::Or(hn::ShiftRightSame(first, used),
                        hn::ShiftLeftSame(hn::Add(second, second), 63 - used));
    for (std::size_t at = lane; at < kRows * kStreams; at += kStreams) {
      const auto value =
          hn::Or(hn::And(field, mask), hn::ShiftLeftSame(load_highs(highs + at), width));
      const auto sign = hn::Sub(hn::Zero(d), hn::And(value, hn::Set(d, 1)));
      hn::Store(hn::Xor(hn::ShiftRight<1>(value), sign), d, rows + at);
      field = hn::ShiftRightSame(field, width);
    }
  }
}

HWY_INLINE void unpack_group(const std::byte* packed, std::size_t start, int width,
                             const std::uint8_t* highs, Word* group) {
  if (width <= 32) {
    for (std::size_t row = 0; row < kGroup / kStreams; row += 2)
      unpack<2>(packed, start + row * width, width, highs + row * kStreams, group + row * kStreams);
  } else {
    for (std::size_t row = 0; row < kGroup / kStreams; ++row)
      unpack<1>(packed, start + row * width, width, highs + row * kStreams, group + row * kStreams);
  }
}

HWY_INLINE Word those_above(const std::uint8_t* highs, std::uint8_t level) {
  const Octets d;
  Word above = 0;
  for (std::size_t i = 0; i < kRiceUnit; i += hn::Lanes(d)) {
    Word bits = 0;
    hn::StoreMaskBits(d, hn::Gt(hn::Load(d, highs + i), hn::Set(d, level)),
                      reinterpret_cast<std::uint8_t*>(&bits));
    above |= bits << i;
  }
  return above;
}

// Few units have more levels than this. Taking so many whatever the unit has saves a mispredicted
// branch.
constexpr int kUsualLevels = 7;

HWY_INLINE void put_unary(BitWriter& out, const std::uint8_t* highs, Word left) {
  std::array<Word, kUsualLevels> bits;
  std::array<int, kUsualLevels> counts;
#pragma GCC unroll 8
  for (int level = 0; level < kUsualLevels; ++level) {
    const Word above = those_above(highs, level);
    bits[level] = extract_bits(above, left);
    counts[level] = std::popcount(left);
    left = above;
  }
  out.put(bits[0], counts[0]);
  out.put(bits[1], counts[1]);
  if (HWY_LIKELY(std::accumulate(counts.begin() + 2, counts.end(), 0) < 64)) {
    Word joined = 0;
    int count = 0;
#pragma GCC unroll 8
    for (int level = 2; level < kUsualLevels; count += counts[level++])
      joined |= bits[level] << count;
    out.put(joined, count);
  } else {
#pragma GCC unroll 8
    for (int level = 2; level < kUsualLevels; ++level) out.put(bits[level], counts[level]);
  }
  for (std::uint8_t level = kUsualLevels; left != 0; ++level) {
    const Word above = those_above(highs, level);
    out.put(extract_bits(above, left), std::popcount(left));
    left = above;
  }
}

HWY_INLINE void get_unary(BitReader& in, Word left, std::uint8_t* highs) {
  const Octets d;
  constexpr std::size_t kOctets = hn::MaxLanes(d);
  hn::Vec<Octets> sums[kRiceUnit / kOctets];
  for (auto& sum : sums) sum = hn::Zero(d);
  while (left != 0) {
    const Word above = deposit_bits(in.peek(), left);
    in.skip(std::popcount(left));
    left = above;
    for (std::size_t i = 0; i < kRiceUnit; i += kOctets) {
      const Word bits = above >> i;
      const auto mask = hn::LoadMaskBits(d, reinterpret_cast<const std::uint8_t*>(&bits));
      sums[i / kOctets] = hn::Sub(sums[i / kOctets], hn::VecFromMask(d, mask));
    }
  }
  for (std::size_t i = 0; i < kRiceUnit; i += kOctets) hn::Store(sums[i / kOctets], d, highs + i);
}

// Units go through each step in batches, so that no step waits for the stores of the one before.
constexpr std::size_t kBatch = 16;

// Of each stream.
HWY_INLINE std::size_t bits_in_group(int width) { return std::max(width, 0) * kGroup / kStreams; }

HWY_NOINLINE void write_lows(RiceWriter& writer, Word* residuals, std::span<int> widths,
                             std::uint8_t* highs) {
  for (std::size_t i = 0; i < widths.size(); ++i)
    widths[i] = zigzag_and_measure(residuals + i * kGroup);
  StreamWriter lows(writer.packed, writer.packed_bits);
  std::size_t bits = 0;
  for (std::size_t i = 0; i < widths.size(); ++i) {
    const int width = std::max(widths[i], 0);
    pack_lows(residuals + i * kGroup, width, lows);
    take_highs(residuals + i * kGroup, width, highs + i * kGroup);
    bits += bits_in_group(width);
  }
  lows.finish();
  writer.packed_bits += bits;
}

HWY_NOINLINE void write_highs(RiceWriter& writer, std::span<const int> widths,
                              const std::uint8_t* highs) {
  BitWriter out = writer.unary;  // A copy, which stores through pointers can't alias.
  int last = writer.last_width;
  for (std::size_t i = 0; i < widths.size(); i += 2) {
    const Widths pair{widths[i], widths[i + 1]};
    put_widths(out, pair, std::exchange(last, pair[1]));
    put_unary(out, highs + i * kGroup, residuals_with_bits(pair));
  }
  writer.unary = out;
  writer.last_width = last;
}

void write_units(RiceWriter& writer, Word* residuals, std::size_t count) {
  std::array<int, 2 * kBatch> all_widths;
  alignas(64) std::array<std::uint8_t, kBatch * kRiceUnit> highs;
  for (std::size_t first = 0; first < count; first += highs.size()) {
    const auto widths = std::span(all_widths).first(std::min(count - first, highs.size()) / kGroup);
    write_lows(writer, residuals + first, widths, highs.data());
    write_highs(writer, widths, highs.data());
  }
}

HWY_NOINLINE bool read_highs(RiceReader& reader, std::span<int> widths, std::uint8_t* highs) {
  BitReader in = reader.unary;
  int last = reader.last_width;
  for (std::size_t i = 0; i < widths.size(); i += 2) {
    for (int& width : widths.subspan(i, 2)) {
      width = last = get_width(in, last);
      if (width < kZeroGroup || width > kMaxWidth) return false;
    }
    get_unary(in, residuals_with_bits({widths[i], widths[i + 1]}), highs + i * kGroup);
  }
  reader.unary = in;
  reader.last_width = last;
  return true;
}

HWY_NOINLINE bool read_lows(RiceReader& reader, std::span<const int> widths,
                            const std::uint8_t* highs, Word* residuals) {
  std::size_t start = reader.packed_bits;
  for (const int width : widths) reader.packed_bits += bits_in_group(width);
  if (packed_words(reader.packed_bits) * sizeof(Word) > reader.packed.size()) return false;
  const std::byte* packed = reader.packed.data();
  for (std::size_t i = 0; i < widths.size(); start += bits_in_group(widths[i++]))
    unpack_group(packed, start, std::max(widths[i], 0), highs + i * kGroup, residuals + i * kGroup);
  return true;
}

bool read_units(RiceReader& reader, Word* residuals, std::size_t count) {
  std::array<int, 2 * kBatch> all_widths;
  alignas(64) std::array<std::uint8_t, kBatch * kRiceUnit> highs;
  for (std::size_t first = 0; first < count; first += highs.size()) {
    const auto widths = std::span(all_widths).first(std::min(count - first, highs.size()) / kGroup);
    if (!read_highs(reader, widths, highs.data()) ||
        !read_lows(reader, widths, highs.data(), residuals + first))
      return false;
  }
  return true;
}

}  // namespace tarn::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tarn::codec {

using HWY_STATIC_DISPATCH(kStreams);
using HWY_STATIC_DISPATCH(packed_words);

// A unit's widths take at most 30 bits, and its unary parts at most 192.
RiceWriter::RiceWriter(std::size_t count, Workspace& workspace)
    : packed(workspace.take<Word>(packed_words(count / kStreams * 64))),
      unary(workspace.take<Word>(count / kRiceUnit * 4 + 1)) {
  std::fill_n(packed, kStreams, 0);
}

void RiceWriter::write(Word* residuals, std::size_t count) {
  TARN_DISPATCH(write_units)(*this, residuals, count);
}

RiceStreams RiceWriter::finish() {
  Word* end = packed + packed_words(packed_bits);
  std::fill(end - kStreams, end, 0);
  return {view_of(packed, end), unary.finish()};
}

bool RiceReader::read(Word* residuals, std::size_t count) {
  return TARN_DISPATCH(read_units)(*this, residuals, count);
}

bool RiceReader::finished() const {
  return unary.finished() && packed_words(packed_bits) * sizeof(Word) == packed.size();
}

}  // namespace tarn::codec
#endif
