#include "base/codec/fit_kernels.hpp"

#include "base/simd/dispatch.hpp"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/codec/fit_kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tarn::codec::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Doubles = hn::CappedTag<double, 8>;
constexpr std::size_t kLanes = hn::MaxLanes(Doubles());
constexpr std::size_t kVectors = 4;

void convolve_vectors(const double* in, std::span<const double> taps, std::size_t stride,
                      std::size_t begin, std::size_t end, double* out) {
  const Doubles d;
  for (std::size_t i = begin; i < end; i += kVectors * kLanes) {
    hn::Vec<Doubles> sums[kVectors];
    for (auto& sum : sums) sum = hn::Zero(d);
    for (std::size_t k = 0; k < taps.size(); ++k) {
      const double* from = in + (i - k * stride);
      for (std::size_t v = 0; v < kVectors; ++v) {
        sums[v] = hn::MulAdd(hn::Set(d, taps[k]), hn::LoadU(d, from + v * kLanes), sums[v]);
      }
    }
    for (std::size_t v = 0; v < kVectors; ++v) hn::StoreU(sums[v], d, out + i + v * kLanes);
  }
}

void dot_vectors(const double* rows, std::size_t count, std::size_t length, double* products) {
  const Doubles d;
  for (std::size_t a = 0; a < count; ++a) {
    for (std::size_t b = 0; b <= a; ++b) {
      hn::Vec<Doubles> sums[kVectors];
      for (auto& sum : sums) sum = hn::Zero(d);
      for (std::size_t i = 0; i < length; i += kVectors * kLanes) {
        for (std::size_t v = 0; v < kVectors; ++v) {
          sums[v] = hn::MulAdd(hn::LoadU(d, rows + a * length + i + v * kLanes),
                               hn::LoadU(d, rows + b * length + i + v * kLanes), sums[v]);
        }
      }
      const auto sum = hn::Add(hn::Add(sums[0], sums[1]), hn::Add(sums[2], sums[3]));
      products[a * count + b] = hn::GetLane(hn::SumOfLanes(d, sum));
    }
  }
}

}  // namespace tarn::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tarn::codec {

void convolve(const double* in, std::span<const double> taps, std::size_t stride, std::size_t begin,
              std::size_t end, double* out) {
  TARN_DISPATCH(convolve_vectors)(in, taps, stride, begin, end, out);
}

void dot_products(const double* rows, std::size_t count, std::size_t length, double* products) {
  TARN_DISPATCH(dot_vectors)(rows, count, length, products);
}

}  // namespace tarn::codec
#endif
