// A sample sort, in place. Samples of the keys give the bounds of *buckets*, one for each tile. One
// loop counts what each tile has for each bucket, the next moves it there, and the last sorts each
// bucket. A key's position breaks ties, so buckets are even however many keys are equal, and the
// result does not depend on the samples.
#include "tarn/sort.hpp"

#include <bit>
#include <numeric>

#include "caller/library/runtime.hpp"
#include "tarn/scan.hpp"

namespace tarn::detail {
namespace {

constexpr Index kUsualBucket = Index{1} << 17;
// The table of counts has their square.
constexpr Index kManyBuckets = 1024;
constexpr Index kMostBuckets = 2048;
constexpr Index kSamplesInTile = 64;

// A key, as a number that sorts as it should, and then its position.
using Ranked = __uint128_t;
Ranked ranked(std::uint64_t key, Index position) { return Ranked{key} << 64 | position; }

template <class T>
std::uint64_t order_of(T key) {
  if constexpr (std::is_floating_point_v<T>) {
    constexpr Bits kSign = Bits{1} << (8 * sizeof(T) - 1);
    const Bits size = to_bits(key) & ~kSign;
    if (size > to_bits(std::numeric_limits<T>::infinity())) return ~Bits{0};
    return (to_bits(key) & kSign) != 0 ? kSign - size : kSign + size;
  } else {
    return static_cast<Bits>(key) - static_cast<Bits>(std::numeric_limits<T>::min());
  }
}

std::vector<std::uint64_t> orders_of(ElementType type, const void* keys, std::size_t count) {
  std::vector<std::uint64_t> orders(count);
  with_element_type(type, [&]<class T>(T) {
    std::transform(static_cast<const T*>(keys), static_cast<const T*>(keys) + count, orders.begin(),
                   order_of<T>);
  });
  return orders;
}

// There is one bound fewer than a power of two.
std::vector<std::uint16_t> buckets_of(ElementType type, const Portion& keys,
                                      const std::vector<Ranked>& bounds) {
  const std::vector<std::uint64_t> orders = orders_of(type, keys.values, keys.size());
  std::vector<std::uint16_t> buckets(orders.size());
  // Step by step for all, so that the searches overlap.
  for (std::size_t step = (bounds.size() + 1) / 2; step > 0; step /= 2)
    for (std::size_t k = 0; k < orders.size(); ++k)
      buckets[k] += step * static_cast<std::size_t>(bounds[buckets[k] + step - 1] <=
                                                    ranked(orders[k], keys.first.back() + k));
  return buckets;
}

// The positions of the keys, in their order. One pass deals them into about as many bins.
std::vector<std::uint32_t> sorted_positions(const std::vector<std::uint64_t>& orders) {
  const auto [least, most] = std::ranges::minmax(orders);
  const int shift = std::max<int>(
      static_cast<int>(std::bit_width(most - least)) - std::bit_width(orders.size()), 0);
  std::vector<std::uint32_t> ends(((most - least) >> shift) + 1);
  for (const std::uint64_t order : orders) ++ends[(order - least) >> shift];
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), 0U);
  std::vector<std::uint32_t> positions(orders.size());
  for (std::uint32_t k = 0; k < orders.size(); ++k)
    positions[ends[(orders[k] - least) >> shift]++] = k;
  std::uint32_t begin = 0;
  for (const std::uint32_t end : ends) {
    if (end - begin > 1 && shift > 0)
      std::sort(positions.begin() + begin, positions.begin() + end,
                [&](auto a, auto b) { return ranked(orders[a], a) < ranked(orders[b], b); });
    begin = end;
  }
  return positions;
}

std::vector<std::byte> gathered(const void* values, std::size_t size,
                                const std::vector<std::uint32_t>& positions) {
  std::vector<std::byte> result(positions.size() * size);
  const auto gather = [&](auto word) {
    for (std::size_t k = 0; k < positions.size(); ++k)
      std::memcpy(&result[k * sizeof word],
                  static_cast<const std::byte*>(values) + positions[k] * sizeof word, sizeof word);
  };
  with_element_type(static_cast<ElementType>(2 * std::countr_zero(size)), gather);
  return result;
}

Box<kMaxRank> range_of(Index first, Index end) {
  return {{0, 0, 0, first}, {1, 1, 1, end - first}};
}

class Sorting {
 public:
  Sorting(const SortKeys& keys, const std::vector<Operand>& values)
      : cutting_{"sort", keys.source}, type_(keys.type), arrays_{keys.operand} {
    for (const Operand& operand : values) {
      expect_same_extents(cutting_, keys.operand, operand);
      if (std::ranges::count(arrays_, operand.slot, &Operand::slot) == 0)
        arrays_.push_back(operand);
    }
    cutting_.sides.back() = choose_side();
    tiles_ = layout::divide_up(length(), cutting_.sides.back());
    boxes_ = keys.operand;
    boxes_.is_read = false;
    boxes_.element_size = 0;
  }

  void run() const {
    if (tiles_ == 0) return;
    run_parts(cutting_.verb, cutting_.source, [&] {
      sort_buckets(tiles_ == 1 ? std::vector<Index>{0, length()} : deal());
    });
  }

 private:
  Index length() const { return arrays_[0].extents.back(); }

  Index choose_side() const {
    loops::Program& program = library::program(cutting_.verb);
    std::size_t bytes_each = 32;
    for (const Operand& array : arrays_) bytes_each += 2 * array.element_size;
    const std::size_t memory = program.connection->worker_memory_bytes();
    const auto most = static_cast<Index>(
        std::min(memory > 0 ? memory / 4 : SIZE_MAX, std::size_t{1} << 30) / bytes_each);
    const Index usual =
        side_within(library::array_in(program, arrays_[0].slot)->spec.layout.block.back(),
                    std::min(kUsualBucket, most));
    if (length() > most * kMostBuckets)
      throw Error(fmt::format(
          "sort at {}:{} failed: with these arrays and the nodes' --memory, it can sort {} keys, "
          "and was given {}. Sort parts of them, or fewer arrays of values",
          cutting_.source.file, cutting_.source.line, most * kMostBuckets, length()));
    return std::max(usual, std::min(layout::divide_up(length(), kManyBuckets), most));
  }

  std::vector<Ranked> choose_bounds() const {
    const auto sample = [type = type_, keys = arrays_[0].slot](const Share<1>& share) {
      const Portion& tile = share.portions[0];
      std::array<Ranked, kSamplesInTile> samples{};
      for (Index k = 0; k < kSamplesInTile; ++k) {
        Bits mixed = (share.number * kSamplesInTile + k + 1) * 0x9e3779b97f4a7c15;
        mixed = (mixed ^ mixed >> 31) * 0xd6e8feb86659fd93;
        const Index position = tile.first.back() + static_cast<Index>((mixed >> 24) % tile.size());
        const Bits key = read(keys, 0, 0, 0, position);
        samples[k] = with_element_type(
            type, [&]<class T>(T) { return ranked(order_of(from_bits<T>(key)), position); });
      }
      return samples;
    };
    std::vector<Ranked> samples;
    for (const auto& some : for_portions<1, 1>(cutting_, {boxes_}, sample))
      samples.insert(samples.end(), some.begin(), some.end());
    std::ranges::sort(samples);
    std::vector<Ranked> bounds(std::bit_ceil<std::size_t>(tiles_) - 1, ~Ranked{0});
    for (Index k = 1; k < tiles_; ++k) bounds[k - 1] = samples[k * kSamplesInTile];
    return bounds;
  }

  // Moves each element to its bucket, and gives where the buckets start.
  std::vector<Index> deal() const {
    const std::vector<Ranked> bounds = choose_bounds();
    const auto count = [type = type_](const Share<1>& share, const std::vector<Ranked>& given) {
      std::array<std::uint32_t, kMostBuckets> counts{};
      for (const std::uint16_t bucket : buckets_of(type, share.portions[0], given))
        ++counts[bucket];
      return counts;
    };
    const auto counts = for_portions<1, 1>(cutting_, {arrays_[0]}, count, bounds);
    std::vector<Index> starts{0};
    std::vector<Index> places(tiles_ * tiles_);  // By tile and bucket.
    for (Index bucket = 0; bucket < tiles_; ++bucket) {
      Index next = starts.back();
      for (Index tile = 0; tile < tiles_; ++tile)
        places[tile * tiles_ + bucket] = std::exchange(next, next + counts[tile][bucket]);
      starts.push_back(next);
    }
    TARN_CHECK(starts.back() == length());
    move_to_buckets(bounds, places);
    return starts;
  }

  void move_to_buckets(const std::vector<Ranked>& all_bounds,
                       const std::vector<Index>& all_places) const {
    const auto move = [type = type_, tiles = tiles_](
                          const Share<1>& share, const std::vector<Operand>& arrays,
                          const std::vector<Ranked>& bounds, const std::vector<Index>& places) {
      const std::vector<std::uint16_t> buckets = buckets_of(type, share.portions[0], bounds);
      std::vector<Index> ends(tiles);
      for (const std::uint16_t bucket : buckets) ++ends[bucket];
      std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), Index{0});
      std::vector<std::uint32_t> positions(buckets.size());
      for (std::uint32_t k = 0; k < buckets.size(); ++k) positions[ends[buckets[k]]++] = k;
      for (std::size_t k = 0; k < arrays.size(); ++k) {
        const std::size_t size = arrays[k].element_size;
        const std::vector<std::byte> dealt = gathered(share.portions[k].values, size, positions);
        for (Index bucket = 0, begin = 0; bucket < tiles; begin = ends[bucket++]) {
          const Index place = places[share.number * tiles + bucket];
          put_last(arrays[k].slot, range_of(place, place + ends[bucket] - begin),
                   std::span(dealt).subspan(begin * size, (ends[bucket] - begin) * size));
        }
      }
    };
    for_portions<1, kMostSortedArrays>(cutting_, arrays_, move, arrays_, all_bounds, all_places);
  }

  void sort_buckets(const std::vector<Index>& all_starts) const {
    const auto sort_one = [type = type_](const Share<1>& share, const std::vector<Operand>& arrays,
                                         const std::vector<Index>& starts) {
      const Box<kMaxRank> bucket = range_of(starts[share.number], starts[share.number + 1]);
      const std::size_t count = bucket.extents.back();
      std::vector<std::uint32_t> positions;
      for (std::size_t k = 0; k < arrays.size() && count > 0; ++k) {
        std::vector<std::byte> values(count * arrays[k].element_size);
        get(arrays[k].slot, bucket, values);
        if (k == 0) positions = sorted_positions(orders_of(type, values.data(), count));
        put_last(arrays[k].slot, bucket,
                 gathered(values.data(), arrays[k].element_size, positions));
      }
    };
    for_portions<1, 1>(cutting_, {boxes_}, sort_one, arrays_, all_starts);
  }

  Cutting cutting_;
  const ElementType type_;
  std::vector<Operand> arrays_;  // The keys come first.
  Operand boxes_;                // Of the keys' tiles, without their values.
  Index tiles_ = 0;
};

}  // namespace

void sort(const SortKeys& keys, const std::vector<Operand>& values) { Sorting(keys, values).run(); }

void sort_along(Cutting cutting, int axis, Slot keys, Slot positions) {
  const loops::Arrays::Pointer array = library::array_in(library::program(cutting.verb), keys);
  const Point4 extents = array->spec.layout.extents;
  const Index length = extents[axis];
  std::vector<Operand> all{{keys, extents, true, keys == positions, keys, array->element_size}};
  if (positions != keys) all.push_back({positions, extents, false, true, positions, sizeof(Index)});
  cutting.sides[axis] = kWhole;
  if (length <= kUsualBucket || length != extents.back() || length < array->layout.size()) {
    const auto sort_line = [type = array->spec.type,
                            in_place = keys == positions](const Share<kMaxRank>& share) {
      const Portion& line = share.portions[0];
      const auto order = sorted_positions(orders_of(type, line.values, line.size()));
      if (!in_place) return void(std::ranges::copy(order, share.portions[1].as<Index>().begin()));
      std::ranges::copy(gathered(line.values, size_of(type), order),
                        static_cast<std::byte*>(line.values));
    };
    if (length > 0) for_portions<kMaxRank, 2>(cutting, all, sort_line);
    return;
  }
  cutting.sides[axis] = side_within(array->spec.layout.block.back(), kUsualBucket);
  if (positions != keys)
    for_portions<1, 1>(cutting, {all.back()}, [](const Share<1>& share) {
      const std::span tile = share.portions[0].as<Index>();
      std::iota(tile.begin(), tile.end(), share.portions[0].first.back());
    });
  for (Operand& operand : all) operand.is_read = true, operand.is_written = false;
  sort({all.front(), array->spec.type, cutting.source}, all);
}

}  // namespace tarn::detail
