// Invariants. A broken one is a bug in Tarn, and stops the process in every build.
#pragma once

namespace tarn {

[[noreturn]] void invariant_broken(const char* condition, const char* file, int line);

}  // namespace tarn

#define TARN_CHECK(condition)                  \
  (__builtin_expect(!!(condition), 1) ? void() \
                                      : ::tarn::invariant_broken(#condition, __FILE__, __LINE__))
