// Whether a body is known to do nothing but compute. `packed` is the state of any of its loops.
#pragma once

#include "tarn/detail/kernel.hpp"

namespace tarn::library {

// The compiler's plugin has proved so, and the globals now lead it only to what a worker would
// have.
bool does_here_as_on_workers(const detail::Kernel& kernel, const std::vector<std::byte>& packed);

// It is proved so, or it is one of Tarn's own, such as a sort's or Python's.
bool repeats_itself(const detail::Kernel& kernel, const std::vector<std::byte>& packed);

}  // namespace tarn::library
