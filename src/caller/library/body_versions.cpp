#include "tarn/detail/flat.hpp"
#include "tarn/detail/version.hpp"

namespace tarn::detail {

bool stated_fact(Version /*version*/) noexcept { return true; }
bool unstated_fact() noexcept { return true; }

}  // namespace tarn::detail

// Only code that the plugin has not seen calls these, and it never gets past the first.
bool tarn_flat_is_pure() noexcept { return false; }
bool tarn_flat_never() noexcept { return false; }
tarn::Index tarn_flat_first(tarn::Index first, tarn::Index /*end*/) noexcept { return first; }
tarn::Index tarn_flat_end() noexcept { return 0; }
tarn::Index tarn_flat_index(tarn::Index at) noexcept { return at; }
tarn::Index tarn_flat_load(const void* /*windows*/, tarn::Index /*word*/) noexcept { return 0; }
void* tarn_flat_place(tarn::Index /*address*/) noexcept { return nullptr; }
