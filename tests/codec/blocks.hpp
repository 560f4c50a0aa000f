// Seeded blocks of every type and shape, with contents that reach each stage of the codec.
#pragma once

#include <algorithm>
#include <cmath>
#include <random>
#include <vector>

#include "base/codec/elements.hpp"

namespace tarn::codec {

struct TestBlock {
  BlockShape shape;
  std::vector<std::byte> values;
};

// `make` is given each element's index along the four axes.
template <class T, class Make>
TestBlock make_block(const Extents& extents, Make make) {
  TestBlock block{{element_type_of<T>, extents}};
  block.values.resize(block.shape.bytes());
  for (std::size_t i = 0; i < block.shape.elements(); ++i) {
    std::array<int, kMaxRank> index{};
    for (int axis = 0; axis < kMaxRank; ++axis) {
      index[axis] = static_cast<int>(i / stride_of(extents, axis) % extents[axis]);
    }
    store<T>(block.values.data(), i, std::apply(make, index));
  }
  return block;
}

inline double wave(int i, int j, int k, int l) {
  return std::sin(0.3 * i + 0.11 * j + 0.07 * k + 0.05 * l) *
         std::cos(0.04 * j - 0.09 * k + 0.013 * l);
}

inline Extents random_extents(std::mt19937_64& random, std::size_t most) {
  Extents extents{1, 1, 1, 1};
  for (int rank = 1 + static_cast<int>(random() % 4); rank > 0; --rank) {
    std::uint32_t& extent = extents[random() % 4];
    extent = 1;
    const std::size_t room = most / count_of(extents);
    extent =
        1 + random() % std::max<std::size_t>(std::pow(room, 1.0 / rank) * (rank > 1 ? 2 : 1), 1);
  }
  return extents;
}

template <class T>
T special_value(std::mt19937_64& random) {
  using Limits = std::numeric_limits<T>;
  const std::array<T, 9> values{0,
                                static_cast<T>(-0.0),
                                Limits::max(),
                                Limits::lowest(),
                                Limits::min(),
                                Limits::denorm_min(),
                                Limits::infinity(),
                                Limits::quiet_NaN(),
                                std::bit_cast<T>(static_cast<BitsOf<T>>(random()))};
  return values[random() % values.size()];
}

template <class T>
TestBlock random_block_of(std::mt19937_64& random, const Extents& extents) {
  using Limits = std::numeric_limits<T>;
  const auto pick = [&](int count) { return static_cast<int>(random() % count); };
  const int exponent = std::is_integral_v<T> ? pick(62)
                       : pick(2) == 0
                           ? pick(20) - 10
                           : Limits::max_exponent - 4 -
                                 pick(Limits::max_exponent - Limits::min_exponent + Limits::digits);
  const double offset = pick(3) * 1.4;
  const double noise = std::ldexp(1, -pick(60));
  const double levels = pick(3) == 0 ? 3 + pick(30000) : 0;
  const double spread = pick(6) == 0 && !std::is_integral_v<T> ? 60 : 0;
  const auto kept_bits =
      static_cast<BitsOf<T>>(~Word{0} << (pick(4) == 0 ? pick(8 * sizeof(T)) : 0));
  const double masked_above = std::array{9.0, 9.0, 0.5, -0.7}[pick(4)];
  const T masked = special_value<T>(random);
  const int one_special_in = std::array{1 << 30, 1 << 30, 3000, 3}[pick(4)];
  std::uniform_real_distribution<double> unit(-1, 1);

  return make_block<T>(extents, [&](int i, int j, int k, int l) {
    if (pick(one_special_in) == 0) return special_value<T>(random);
    if (wave(l, k, j, i) > masked_above) return masked;
    double value = (wave(i, j, k, l) + noise * unit(random)) / 2;
    if (levels != 0) value = std::round(value * levels) / levels;
    value =
        std::ldexp(value + offset, exponent - static_cast<int>(spread * std::abs(unit(random))));
    const T element =
        std::is_integral_v<T> ? static_cast<T>(std::llrint(value)) : static_cast<T>(value);
    return std::bit_cast<T>(static_cast<BitsOf<T>>(std::bit_cast<BitsOf<T>>(element) & kept_bits));
  });
}

inline TestBlock random_block(std::mt19937_64& random, std::size_t most) {
  const auto type = static_cast<ElementType>(random() % 2 == 0 ? random() % 8 : 8 + random() % 2);
  const Extents extents = random_extents(random, most);
  return with_element_type(type, [&]<class T>(T) { return random_block_of<T>(random, extents); });
}

}  // namespace tarn::codec
