// Copies swept values from a ring to their block.
#pragma once

#include <cstddef>

namespace tarn::stencil_form {

// To bypass the cache saves reading the lines that are overwritten. It is done only for whole
// lines, and finish_copies() must follow.
using CopyOut = void (*)(std::byte* to, const std::byte* from, std::size_t bytes,
                         bool bypasses_cache);

CopyOut widest_copy_out();
void finish_copies();

}  // namespace tarn::stencil_form
