// The heap tracker's side of the allocation functions.
#pragma once

#include <cstddef>

namespace tarn::globals::heap {

// `caller` is the code that asked. Null means that memory ran out.
[[gnu::visibility("default")]] void* allocate(std::size_t size, std::size_t alignment,
                                              const void* caller);
[[gnu::visibility("default")]] void release(void* block);

}  // namespace tarn::globals::heap
