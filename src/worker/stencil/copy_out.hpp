// Copies swept values from a ring to their block.
#pragma once

#include <cstddef>

#include "tarn/types.hpp"

namespace tarn::stencil_form {

// To bypass the cache saves reading the lines that are overwritten. It is done only for whole
// lines, and finish_copies() must follow.
using CopyOut = void (*)(std::byte* to, const std::byte* from, std::size_t bytes,
                         bool bypasses_cache);

// For a floating-point type it does as detail::one_nan() does, while it waits for memory anyway.
CopyOut copy_out_for(ElementType type);
void finish_copies();

}  // namespace tarn::stencil_form
