#include "worker/execute/batch_places.hpp"

#include <bit>

#include "worker/exchange/records.hpp"
#include "worker/workspace/outbox.hpp"

namespace tarn::worker {
namespace {

using detail::staged::Coordinate;
using detail::staged::Coordinates;
using detail::staged::kGroup;
using AnyWord [[gnu::may_alias]] = std::uint64_t;

constexpr Index kShortLimit = Index{1} << 31;

// Divides a number below kShortLimit in a way that vectors can, and that raises no exception flag.
class ShortDivisor {
 public:
  explicit ShortDivisor(std::uint64_t divisor)
      : shift_(31 + static_cast<int>(std::bit_width(divisor - 1))),
        factor_(static_cast<std::uint32_t>(((std::uint64_t{1} << shift_) - 1) / divisor + 1)) {}

  [[gnu::always_inline]] std::uint32_t operator()(std::uint64_t number) const {
    return static_cast<std::uint32_t>(std::uint64_t{static_cast<std::uint32_t>(number)} * factor_ >>
                                      shift_);
  }

 private:
  int shift_;
  std::uint32_t factor_;
};

// Calls `use` with the quickest function that divides numbers below `limit` by a block's extent.
template <class Use>
[[gnu::always_inline]] inline void with_division(Index extent, Index limit, Use use) {
  const auto divisor = static_cast<std::uint64_t>(extent);
  if (std::has_single_bit(divisor)) {
    use([shift = std::countr_zero(divisor)](std::uint64_t number) {
      return static_cast<std::uint32_t>(number >> shift);
    });
  } else if (limit <= kShortLimit) {
    use(ShortDivisor(divisor));
  } else {
    use([by = detail::Divisor::of(extent)](std::uint64_t number) {
      return static_cast<std::uint32_t>(by.divide(static_cast<Index>(number)));
    });
  }
}

// Tells the compiler that it is a multiple.
[[gnu::always_inline]] inline Index whole(Index count) { return count & -kGroup; }

}  // namespace

[[gnu::flatten, TARN_MIDDLE_TARGET]] bool BatchPlaces::locate(const workspace::OpenArray& array,
                                                              const Coordinates& index,
                                                              Index count) {
  slot = array.spec.slot;
  const catalog::LayoutSpec& spec = array.layout.spec();
  std::uint64_t outside = 0;
  for (int a = kMaxRank - 1; a >= kMaxRank - spec.rank; --a) {
    const detail::Axis axis = array.layout.axes()[a];
    const auto extent = static_cast<std::uint32_t>(spec.block[a]);
    const Coordinate* const along = index[a];
    with_division(extent, static_cast<Index>(axis.limit), [&](auto divide) {
      const auto each = [&](auto store) {
        for (Index k = 0; k < whole(count); ++k) {
          const auto wide = static_cast<std::uint64_t>(along[k]);
          outside |= wide | (axis.limit - 1 - wide);
          const std::uint32_t block = divide(wide);
          const auto low = static_cast<std::uint32_t>(wide);
          store(k, block, low - block * extent, low);
        }
      };
      if (a == kMaxRank - 1) {
        each([&](Index k, std::uint32_t block, std::uint32_t within, std::uint32_t low) {
          blocks[k] = block, offsets[k] = within, places[k] = low;
        });
      } else {
        each([&](Index k, std::uint32_t block, std::uint32_t within, std::uint32_t low) {
          blocks[k] += block * axis.block_stride;
          offsets[k] += within * axis.element_stride;
          places[k] += low * axis.element_stride;
        });
      }
    });
  }
  return static_cast<Index>(outside) >= 0;
}

[[gnu::flatten, TARN_MIDDLE_TARGET]] void BatchPlaces::follow_hints(
    const workspace::OpenArray& array, BlockNumber block, const detail::Lattice& indices,
    const std::uint64_t* words, Index count, Coordinates& index) {
  slot = array.spec.slot;
  const std::uint32_t shift = workspace::low_shift(array, block);
  const std::uint32_t mask = exchange::offset_mask(array);
  const auto last = static_cast<std::uint32_t>(array.shape.elements() - 1);
  Column rest;
  for (Index k = 0; k < whole(count); ++k) {
    rest[k] = offsets[k] = std::min((static_cast<std::uint32_t>(words[k]) - shift) & mask, last);
    places[k] = offsets[k] + shift;
    blocks[k] = static_cast<std::uint32_t>(block);
  }
  const catalog::LayoutSpec& spec = array.layout.spec();
  for (int a = kMaxRank - 1; a >= kMaxRank - spec.rank; --a) {
    const auto extent = static_cast<std::uint32_t>(spec.block[a]);
    const Index first = indices.first[a];
    with_division(extent, kShortLimit, [&](auto divide) {
      for (Index k = 0; k < whole(count); ++k) {
        const std::uint32_t slower = divide(rest[k]);
        index[a][k] = Coordinate{first + (rest[k] - slower * extent)};
        rest[k] = slower;
      }
    });
  }
}

[[TARN_MIDDLE_TARGET]] void decode_indices(const detail::IndexCode& code, int rank,
                                           const std::uint64_t* words, Index count,
                                           Coordinates& index) {
  for (int a = kMaxRank - rank; a < kMaxRank; ++a) {
    const Index shift = code.shifts[a], mask = code.masks[a];
    for (Index k = 0; k < whole(count); ++k)
      index[a][k] = Coordinate{static_cast<Index>(words[k] >> shift) & mask};
  }
}

[[gnu::flatten, TARN_MIDDLE_TARGET]] std::uint64_t highest_word(const std::uint32_t* records,
                                                                std::size_t words,
                                                                std::size_t count) {
  std::uint64_t highest = 0;
  exchange::with_words(words, [&](auto size) {
    for (std::size_t k = 0; k < count; ++k) {
      std::uint64_t word = 0;
      std::memcpy(&word, records + k * size, sizeof word);
      highest = std::max(highest, word);
    }
  });
  return highest;
}

bool are_equal(const void* some, const void* others, Index count) {
  return std::memcmp(some, others, count * sizeof(AnyWord)) == 0;
}

bool are_alike(const void* words, Index count) {
  return are_equal(words, static_cast<const AnyWord*>(words) + 1, count - 1);
}

}  // namespace tarn::worker
