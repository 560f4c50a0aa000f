#include "worker/stencil/copy_out.hpp"

#include <algorithm>
#include <cstring>
#include <limits>

#include "base/simd/dispatch.hpp"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "worker/stencil/copy_out.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tarn::stencil_form::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

void copy_out(std::byte* block, const std::byte* ring, std::size_t bytes, bool bypasses_cache) {
  constexpr std::size_t kLineBytes = 64;
  const hn::CappedTag<std::uint8_t, kLineBytes> d;
  auto* const to = reinterpret_cast<std::uint8_t*>(block);
  const auto* const from = reinterpret_cast<const std::uint8_t*>(ring);
  if (bypasses_cache && (reinterpret_cast<std::uintptr_t>(to) | bytes) % kLineBytes == 0) {
    for (std::size_t k = 0; k < bytes; k += hn::Lanes(d))
      hn::Stream(hn::LoadU(d, from + k), d, to + k);
  } else {
    std::memcpy(to, from, bytes);
  }
}

template <class Real>
void mend_nans(std::byte* row, std::size_t count) {
  const hn::CappedTag<Real, 64 / sizeof(Real)> d;
  for (std::size_t k = 0; k < count; k += hn::Lanes(d)) {
    Real* const at = reinterpret_cast<Real*>(row) + std::min(k, count - hn::Lanes(d));
    const auto values = hn::LoadU(d, at);
    const auto standard = hn::Set(d, std::numeric_limits<Real>::quiet_NaN());
    hn::StoreU(hn::IfThenElse(hn::IsNaN(values), standard, values), d, at);
  }
}

}  // namespace tarn::stencil_form::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tarn::stencil_form {

CopyOut widest_copy_out() { return TARN_DISPATCH(copy_out); }

MendNans widest_mend_nans(std::size_t element_size) {
  return element_size == sizeof(float) ? TARN_DISPATCH(mend_nans<float>)
                                       : TARN_DISPATCH(mend_nans<double>);
}

void finish_copies() { hwy::FlushStream(); }

}  // namespace tarn::stencil_form
#endif
