// Room for the values that a body returns.
#pragma once

#include "base/buffer.hpp"
#include "tarn/detail/kernel.hpp"
#include "worker/workspace/memory.hpp"

namespace tarn::worker {

// A type's alignment divides its size.
inline MutableBuffer space_for_values(const detail::Kernel& kernel, std::size_t count) {
  const std::size_t size = kernel.value_size;
  MutableBuffer space(count * size, std::max(size & -size, alignof(std::max_align_t)));
  workspace::poison_in_tests(space.bytes());
  return space;
}

}  // namespace tarn::worker
