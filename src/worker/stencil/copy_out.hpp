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

// Makes every NaN the standard one, in a row of floats or doubles that has at least 64 bytes.
using MendNans = void (*)(std::byte* row, std::size_t count);
MendNans widest_mend_nans(std::size_t element_size);

}  // namespace tarn::stencil_form
