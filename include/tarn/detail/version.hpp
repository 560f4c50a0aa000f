// A body is compiled in several versions, in each of which its accesses keep just one of their
// forms. An access finds its version from what the compiler knows where it has been inlined: each
// version begins by stating a fact of its own, which is true everywhere but known only there.
// Wherever the compiler knows less, as without optimisation, an access has its general form, which
// is right in any version.
#pragma once

#include <cstdint>

#include "tarn/detail/compiler.hpp"

// For the functions between a version and the body. clang's `flatten` goes only one call deep. That
// of g++ goes all the way if it has seen the callees first, which it doesn't bother to do for those
// of an always_inline function. It would then leave some of a body's helpers out of line.
#ifdef __clang__
#define TARN_FLATTENED gnu::always_inline, gnu::flatten
#else
#define TARN_FLATTENED
#endif

namespace tarn::detail {

enum class Version : std::uint8_t {
  kGeneral,
  kStaged,    // Of a batch of a loop's iterations: see staged.hpp.
  kFlat,      // Of a row over arrays that the program holds: see flat.hpp.
  kDense,     // Of a loop's row: see dense.hpp. The rest are of the body of `on`.
  kWindowed,  // It leaves at a read outside the window.
  kTraced,    // It notes whether its reads lie in the window, and leaves if it needs their values.
  kUnchecked  // It takes that for granted, so its loops can be vectorised.
};

// Each just returns true.
[[gnu::const]] bool stated_fact(Version version) noexcept;
[[gnu::const]] bool unstated_fact() noexcept;

// It costs nothing at run time. (A const variable would be made false by the language, and the
// stated fact by itself would be known too late.)
[[gnu::always_inline]] inline bool is_in(Version version) {
  // NOLINTNEXTLINE(readability-simplify-boolean-expr)
  bool known = stated_fact(version) ? true : unstated_fact();
  // With && there would be no one value for begin_version() to deny.
  return (__builtin_constant_p(known) & int{known}) != 0;
}

// No version is inlined into another. Saying so lets the compiler drop the other forms early.
template <Version kVersion>
[[gnu::always_inline]] inline void begin_version() {
  using enum Version;
  keep_mathematics_strict();
  if (kVersion != kGeneral && !stated_fact(kVersion)) __builtin_unreachable();
  if (kVersion != kStaged && is_in(kStaged)) __builtin_unreachable();
  if (kVersion != kFlat && is_in(kFlat)) __builtin_unreachable();
  if (kVersion != kDense && is_in(kDense)) __builtin_unreachable();
  if (kVersion != kWindowed && is_in(kWindowed)) __builtin_unreachable();
  if (kVersion != kTraced && is_in(kTraced)) __builtin_unreachable();
  if (kVersion != kUnchecked && is_in(kUnchecked)) __builtin_unreachable();
}

}  // namespace tarn::detail
