// Whether a body is known to do nothing but compute. `packed` is the state of any of its loops.
#pragma once

#include "tarn/detail/kernel.hpp"

namespace tarn::library {

// By the compiler's plugin.
bool is_proved_pure(const detail::Kernel& kernel, const std::vector<std::byte>& packed);

// It is, or it is one of Tarn's own, such as a sort's or Python's.
bool repeats_itself(const detail::Kernel& kernel, const std::vector<std::byte>& packed);

}  // namespace tarn::library
