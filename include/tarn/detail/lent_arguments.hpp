// A body that runs in the program is given its caller's own arguments, and not copies. A pointer
// that it keeps to one is then as good as after a plain loop.
#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <utility>

#include "tarn/detail/version.hpp"

namespace tarn::detail {

// Always null in a worker.
[[gnu::tls_model("initial-exec")]] extern constinit thread_local const void* const* lent_arguments;

// It lives during the call of a loop.
template <class... Arguments>
class LentArguments {
 public:
  explicit LentArguments(const Arguments&... arguments) : places_{std::addressof(arguments)...} {}
  LentArguments(const LentArguments&) = delete;
  ~LentArguments() { lent_arguments = outer_; }

 private:
  const std::array<const void*, sizeof...(Arguments)> places_;
  const void* const* const outer_ = std::exchange(lent_arguments, places_.data());
};

template <std::size_t kPlace, class Argument>
[[gnu::always_inline]] inline const Argument& lent_or(const Argument& copy) {
  if (is_in(Version::kDense) || is_in(Version::kStaged) || lent_arguments == nullptr) return copy;
  return *static_cast<const Argument*>(lent_arguments[kPlace]);
}

}  // namespace tarn::detail
