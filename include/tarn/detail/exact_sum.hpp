// Floating-point sums that are exact until one final rounding, and so independent of order.
//
// Results round to nearest, ties to even, whatever the processor's rounding and flush-to-zero
// modes. A NaN term, or infinities of both signs, give the positive quiet NaN with no payload. A
// zero sum is -0 only if there were terms and all were -0. Only the final rounding can overflow.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace tarn::detail {

// Trivially copyable, with no padding. All-zero bytes are the empty sum.
class ExactSum {
 public:
  void add(double value);
  // Much quicker than adding the values one at a time.
  void add(const double* values, std::size_t count);
  void add(const float* values, std::size_t count);
  void merge(const ExactSum& other);

  double to_double() const;
  float to_float() const;

 private:
  template <class Float>
  void add_one(Float value);
  template <class Float>
  void add_run(const Float* values, std::size_t count);
  template <class Float>
  Float rounded() const;
  void add_scaled(std::int64_t value, int exponent);
  void carry();

  // A fixed-point number in base 2^32, lowest digit first. Digits are two's complement, and their
  // upper halves hold carries that have not been passed on yet.
  std::array<std::uint64_t, 70> digits_{};
  std::uint32_t additions_since_carry_ = 0;
  std::uint32_t seen_ = 0;  // Which kinds of term have been added.
};

// The same results as ExactSum gives, but quick for a few terms.
double exact_sum(const double* terms, std::size_t count);
float exact_sum_to_float(const double* terms, std::size_t count);

}  // namespace tarn::detail
