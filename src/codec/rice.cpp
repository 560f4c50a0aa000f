#include "codec/rice.hpp"

#include <utility>

#include "simd/dispatch.hpp"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/rice.cpp"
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

HWY_INLINE hn::Vec<Words> load_zigzag(const Word* residuals) {
  const Words d;
  const auto value = hn::LoadU(d, residuals);
  const auto sign = hn::BroadcastSignBit(hn::BitCast(hn::RebindToSigned<Words>(), value));
  return hn::Xor(hn::Add(value, value), hn::BitCast(d, sign));
}

// The logarithm of the mean, at which the unary parts of a group add up to less than 64.
HWY_INLINE int choose_width(const Word* group) {
  const Words d;
  auto sum = hn::Zero(d);
  auto any = hn::Zero(d);
  for (std::size_t i = 0; i < kGroup; i += hn::Lanes(d)) {
    sum = hn::Add(sum, load_zigzag(group + i));
    any = hn::Or(any, load_zigzag(group + i));
  }
  if (HWY_LIKELY(hn::AllTrue(d, hn::Eq(hn::ShiftRight<58>(any), hn::Zero(d))))) {
    const Word total = hn::GetLane(hn::SumOfLanes(d, sum));
    return total == 0 ? kZeroGroup : bit_count(total / kGroup | 1) - 1;
  }
  Word mean = 0;
  for (std::size_t i = 0; i < kGroup; ++i) mean += zigzag(group[i]) / kGroup;
  return bit_count(mean) - 1;
}

HWY_INLINE void put_width(BitWriter& out, int width, int last) {
  const auto change = static_cast<int>(zigzag(width - last));
  if (change < kWidthEscape) {
    out.put(Word{1} << change, change + 1);
  } else {
    out.put(static_cast<Word>(width - kZeroGroup) << kWidthEscape, kWidthEscape + kWidthBits);
  }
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

// Packs a unit's low bits from bit `start` of each stream, and leaves the rest in `highs`.
HWY_INLINE void pack(const Word* unit, Widths widths, Word* packed, std::size_t start,
                     std::uint8_t* highs) {
  const Words d;
  const hn::Rebind<std::uint8_t, Words> narrow;
  for (std::size_t lane = 0; lane < kStreams; lane += hn::Lanes(d)) {
    Word* row = packed + start / 64 * kStreams + lane;
    auto used = static_cast<unsigned>(start % 64);
    auto open = hn::Load(d, row);
    for (std::size_t group = 0; group < 2; ++group) {
      const int width = std::max(widths[group], 0);
      const auto mask = hn::Set(d, low_bits(width));
      for (std::size_t i = group * kGroup + lane; i < (group + 1) * kGroup; i += kStreams) {
        const auto value = load_zigzag(unit + i);
        hn::StoreU(hn::TruncateTo(narrow, hn::ShiftRightSame(value, width)), narrow, highs + i);
        const auto low = hn::And(value, mask);
        open = hn::Or(open, hn::ShiftLeftSame(low, used));
        hn::Store(open, d, row);
        const auto spill = hn::ShiftRightSame(hn::ShiftRight<1>(low), 63 - used);
        const Word filled = (used + width) / 64;
        open = hn::Or(hn::And(open, hn::Set(d, filled - 1)), spill);
        row += filled * kStreams;
        used = (used + width) % 64;
      }
    }
    hn::Store(open, d, row);
  }
}

HWY_INLINE hn::Vec<Words> load_unaligned(const std::byte* words, std::size_t index) {
  hn::Vec<Words> vector;
  std::memcpy(&vector.raw, words + index * sizeof(Word), sizeof vector.raw);
  return vector;
}

HWY_INLINE void unpack(const std::byte* packed, std::size_t start, Widths widths,
                       const std::uint8_t* highs, Word* unit) {
  const Words d;
  const hn::Rebind<std::uint32_t, Words> halves;
  const hn::Rebind<std::uint8_t, Words> narrow;
  for (std::size_t i = 0; i < kRiceUnit; i += kStreams) {
    const int width = std::max(widths[i / kGroup], 0);
    const auto used = static_cast<int>(start % 64);
    for (std::size_t lane = 0; lane < kStreams; lane += hn::Lanes(d)) {
      const auto first = load_unaligned(packed, start / 64 * kStreams + lane);
      const auto second = load_unaligned(packed, (start / 64 + 1) * kStreams + lane);
      const auto low = hn::Or(hn::ShiftRightSame(first, used),
                              hn::ShiftLeftSame(hn::Add(second, second), 63 - used));
      const auto high =
          hn::PromoteTo(d, hn::PromoteTo(halves, hn::LoadU(narrow, highs + i + lane)));
      const auto value =
          hn::Or(hn::And(low, hn::Set(d, low_bits(width))), hn::ShiftLeftSame(high, width));
      const auto sign = hn::Sub(hn::Zero(d), hn::And(value, hn::Set(d, 1)));
      hn::StoreU(hn::Xor(hn::ShiftRight<1>(value), sign), d, unit + i + lane);
    }
    start += width;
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

HWY_INLINE void put_unary(BitWriter& out, const std::uint8_t* highs, Word left) {
  for (std::uint8_t level = 0; left != 0; ++level) {
    const Word above = those_above(highs, level);
    out.put(extract_bits(above, left), std::popcount(left));
    left = above;
  }
}

HWY_INLINE void get_unary(BitReader& in, Word left, std::uint8_t* highs) {
  const Octets d;
  std::memset(highs, 0, kRiceUnit);
  while (left != 0) {
    const Word above = deposit_bits(in.peek(), left);
    in.skip(std::popcount(left));
    left = above;
    for (std::size_t i = 0; i < kRiceUnit; i += hn::Lanes(d)) {
      const Word bits = above >> i;
      const auto mask = hn::LoadMaskBits(d, reinterpret_cast<const std::uint8_t*>(&bits));
      hn::Store(hn::Sub(hn::Load(d, highs + i), hn::VecFromMask(d, mask)), d, highs + i);
    }
  }
}

// Units go through each step in batches, so that no step waits for the stores of the one before.
constexpr std::size_t kBatch = 16;

void write_units(RiceWriter& writer, const Word* residuals, std::size_t count) {
  RiceWriter out = writer;  // A copy, which stores through pointers can't alias.
  std::array<Widths, kBatch> widths;
  alignas(64) std::array<std::uint8_t, kBatch * kRiceUnit> highs;
  while (count > 0) {
    const std::size_t units = std::min(count / kRiceUnit, kBatch);
    for (std::size_t i = 0; i < units; ++i) {
      const Word* unit = residuals + i * kRiceUnit;
      widths[i] = {choose_width(unit), choose_width(unit + kGroup)};
    }
    for (std::size_t i = 0; i < units; ++i) {
      pack(residuals + i * kRiceUnit, widths[i], out.packed, out.packed_bits,
           &highs[i * kRiceUnit]);
      for (const int width : widths[i]) out.packed_bits += std::max(width, 0) * kGroup / kStreams;
    }
    for (std::size_t i = 0; i < units; ++i) {
      for (const int width : widths[i])
        put_width(out.unary, width, std::exchange(out.last_width, width));
      put_unary(out.unary, &highs[i * kRiceUnit], residuals_with_bits(widths[i]));
    }
    count -= units * kRiceUnit;
    residuals += units * kRiceUnit;
  }
  writer = out;
}

bool read_units(RiceReader& reader, Word* residuals, std::size_t count) {
  RiceReader in = reader;
  alignas(64) std::array<std::uint8_t, kRiceUnit> highs;
  for (std::size_t first = 0; first < count; first += kRiceUnit) {
    const std::size_t start = in.packed_bits;
    Widths widths;
    for (int& width : widths) {
      width = in.last_width = get_width(in.unary, in.last_width);
      if (width < kZeroGroup || width > kMaxWidth) return false;
      in.packed_bits += std::max(width, 0) * kGroup / kStreams;
    }
    if (packed_words(in.packed_bits) * sizeof(Word) > in.packed.size()) return false;
    get_unary(in.unary, residuals_with_bits(widths), highs.data());
    unpack(in.packed.data(), start, widths, highs.data(), residuals + first);
  }
  reader = in;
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

void RiceWriter::write(const Word* residuals, std::size_t count) {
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
