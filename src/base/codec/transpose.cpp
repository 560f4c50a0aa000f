#include "base/codec/transpose.hpp"

#include "base/simd/dispatch.hpp"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/codec/transpose.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tarn::codec::HWY_NAMESPACE {

constexpr std::size_t kSide = 4;
using Square = std::array<Word*, kSide>;

HWY_INLINE void transpose_square(const Square& from, const Square& to) {
#if HWY_CAP_GE256
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::FixedTag<Word, kSide> d;
  const auto first = hn::LoadU(d, from[0]);
  const auto second = hn::LoadU(d, from[1]);
  const auto third = hn::LoadU(d, from[2]);
  const auto fourth = hn::LoadU(d, from[3]);
  const auto even_low = hn::InterleaveLower(d, first, second);
  const auto odd_low = hn::InterleaveUpper(d, first, second);
  const auto even_high = hn::InterleaveLower(d, third, fourth);
  const auto odd_high = hn::InterleaveUpper(d, third, fourth);
  hn::StoreU(hn::ConcatLowerLower(d, even_high, even_low), d, to[0]);
  hn::StoreU(hn::ConcatLowerLower(d, odd_high, odd_low), d, to[1]);
  hn::StoreU(hn::ConcatUpperUpper(d, even_high, even_low), d, to[2]);
  hn::StoreU(hn::ConcatUpperUpper(d, odd_high, odd_low), d, to[3]);
#else
  for (std::size_t i = 0; i < kSide; ++i) {
    for (std::size_t j = 0; j < kSide; ++j) to[i][j] = from[j][i];
  }
#endif
}

template <bool kGather>
void move_tile(Word* values, std::span<const std::uint32_t> starts, std::size_t length,
               Word* tile) {
  const std::size_t lines = starts.size();
  const std::size_t square_lines = lines - lines % kSide;
  const std::size_t square_length = length - length % kSide;
  for (std::size_t line = 0; line < square_lines; line += kSide) {
    const Square first{values + starts[line], values + starts[line + 1], values + starts[line + 2],
                       values + starts[line + 3]};
    for (std::size_t i = 0; i < square_length; i += kSide) {
      Word* corner = tile + i * lines + line;
      const Square in_lines{first[0] + i, first[1] + i, first[2] + i, first[3] + i};
      const Square in_tile{corner, corner + lines, corner + 2 * lines, corner + 3 * lines};
      transpose_square(kGather ? in_lines : in_tile, kGather ? in_tile : in_lines);
    }
  }
  for (std::size_t line = 0; line < lines; ++line) {
    for (std::size_t i = line < square_lines ? square_length : 0; i < length; ++i) {
      Word& in_line = values[starts[line] + i];
      Word& in_tile = tile[i * lines + line];
      (kGather ? in_tile : in_line) = kGather ? in_line : in_tile;
    }
  }
}

}  // namespace tarn::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tarn::codec {

void gather_tile(const Word* values, std::span<const std::uint32_t> starts, std::size_t length,
                 Word* tile) {
  TARN_DISPATCH(move_tile<true>)(const_cast<Word*>(values), starts, length, tile);
}

void scatter_tile(const Word* tile, std::span<const std::uint32_t> starts, std::size_t length,
                  Word* values) {
  TARN_DISPATCH(move_tile<false>)(values, starts, length, const_cast<Word*>(tile));
}

}  // namespace tarn::codec
#endif
