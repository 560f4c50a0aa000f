// Random numbers that are the same wherever, and however often, an iteration runs.
#pragma once

#include <array>
#include <cmath>
#include <concepts>
#include <cstdint>
#include <limits>
#include <numbers>

namespace tarn {

// A stream of numbers that depends only on a seed and up to four indices. Make one in each
// iteration, from its index. Streams that differ in any of those are independent.
//
// It is the generator Philox4x64-10, and also suits the distributions of <random>. It is not for
// secrets.
class Random {
 public:
  using result_type = std::uint64_t;

  template <std::integral... Indices>
  requires(sizeof...(Indices) <= 4) constexpr explicit Random(std::uint64_t seed, Indices... index)
      : counter_{static_cast<std::uint64_t>(index)...},
        key_{seed, std::uint64_t{sizeof...(Indices)} << 61} {}

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return std::numeric_limits<result_type>::max(); }

  // 64 random bits.
  constexpr result_type operator()() {
    if (used_ == block_.size()) next_block();
    return block_[used_++];
  }

  // At least 0 and less than 1.
  constexpr double uniform() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }

  // With a mean of 0 and a standard deviation of 1.
  double normal() {
    const double radius = std::sqrt(-2 * std::log(1 - uniform()));
    return radius * std::cos(2 * std::numbers::pi * uniform());
  }

  // At least 0 and less than `limit`, which must be positive. All are equally likely.
  constexpr std::int64_t below(std::int64_t limit) {
    const auto count = static_cast<std::uint64_t>(limit);
    while (true) {
      const __uint128_t scaled = __uint128_t{(*this)()} * count;
      const auto rest = static_cast<std::uint64_t>(scaled);
      if (rest >= count || rest >= -count % count) return static_cast<std::int64_t>(scaled >> 64);
    }
  }

 private:
  constexpr void next_block() {
    auto [a, b, c, d] = counter_;
    auto [first_key, second_key] = key_;
    for (int round = 0; round < 10; ++round) {
      const __uint128_t first = __uint128_t{a} * 0xd2e7470ee14c6c93;
      const __uint128_t second = __uint128_t{c} * 0xca5a826395121157;
      a = static_cast<std::uint64_t>(second >> 64) ^ b ^ first_key;
      b = static_cast<std::uint64_t>(second);
      c = static_cast<std::uint64_t>(first >> 64) ^ d ^ second_key;
      d = static_cast<std::uint64_t>(first);
      first_key += 0x9e3779b97f4a7c15;
      second_key += 0xbb67ae8584caa73b;
    }
    block_ = {a, b, c, d};
    used_ = 0;
    ++key_[1];
  }

  std::array<std::uint64_t, 4> counter_;
  // The seed, and then the number of indices above the number of blocks made.
  std::array<std::uint64_t, 2> key_;
  std::array<std::uint64_t, 4> block_{};
  std::size_t used_ = 4;
};

}  // namespace tarn
