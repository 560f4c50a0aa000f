// Room for the values that a body returns.
#pragma once

#include "base/buffer.hpp"
#include "tarn/detail/kernel.hpp"

namespace tarn::worker {

// A type's alignment divides its size.
inline MutableBuffer space_for_values(const detail::Kernel& kernel, std::size_t count) {
  const std::size_t size = kernel.value_size;
  return MutableBuffer(count * size, std::max(size & -size, alignof(std::max_align_t)));
}

}  // namespace tarn::worker
