#include "tarn/detail/version.hpp"

namespace tarn::detail {

bool stated_fact(Version /*version*/) noexcept { return true; }
bool unstated_fact() noexcept { return true; }

}  // namespace tarn::detail
