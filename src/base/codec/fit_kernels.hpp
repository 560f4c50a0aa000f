// The vector loops of fitting.
#pragma once

#include <cstddef>
#include <span>

namespace tarn::codec {

// out[i] is the sum over k of taps[k] * in[i - k * stride], for i from `begin` to `end`. It may
// run up to 32 values past `end`.
void convolve(const double* in, std::span<const double> taps, std::size_t stride, std::size_t begin,
              std::size_t end, double* out);

// products[a * count + b] is the dot product of rows a and b, for b <= a. `length`, that of a row,
// is a multiple of 32.
void dot_products(const double* rows, std::size_t count, std::size_t length, double* products);

}  // namespace tarn::codec
