#include "worker/stencil/copy_out.hpp"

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

template <class Tag, class T>
HWY_INLINE hn::Vec<Tag> load_with_one_nan(Tag d, const T* from) {
  const auto values = hn::LoadU(d, from);
  if constexpr (std::is_floating_point_v<T>) {
    return hn::IfThenElse(hn::IsNaN(values), hn::Set(d, std::numeric_limits<T>::quiet_NaN()),
                          values);
  } else {
    return values;
  }
}

template <class T>
void copy_out(std::byte* block, const std::byte* ring, std::size_t bytes, bool bypasses_cache) {
  constexpr std::size_t kLineBytes = 64;
  const hn::CappedTag<T, kLineBytes / sizeof(T)> d;
  const hn::CappedTag<T, 1> one;
  auto* const to = reinterpret_cast<T*>(block);
  const auto* const from = reinterpret_cast<const T*>(ring);
  const std::size_t count = bytes / sizeof(T), width = hn::Lanes(d);
  if (bypasses_cache && (reinterpret_cast<std::uintptr_t>(to) | bytes) % kLineBytes == 0) {
    for (std::size_t k = 0; k < count; k += width)
      hn::Stream(load_with_one_nan(d, from + k), d, to + k);
  } else if (std::is_integral_v<T>) {
    std::memcpy(to, from, bytes);
  } else {
    std::size_t k = 0;
    for (; k + width <= count; k += width) hn::StoreU(load_with_one_nan(d, from + k), d, to + k);
    for (; k < count; ++k) hn::StoreU(load_with_one_nan(one, from + k), one, to + k);
  }
}

}  // namespace tarn::stencil_form::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tarn::stencil_form {

CopyOut copy_out_for(ElementType type) {
  if (type == element_type_of<double>) return TARN_DISPATCH(copy_out<double>);
  if (type == element_type_of<float>) return TARN_DISPATCH(copy_out<float>);
  return TARN_DISPATCH(copy_out<std::uint8_t>);
}

void finish_copies() { hwy::FlushStream(); }

}  // namespace tarn::stencil_form
#endif
