// A body that runs in the program is given its caller's own arguments, and not copies. A
// pointer that it keeps to one is then as good as after a plain loop.
#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <utility>

#include "tarn/detail/pack.hpp"
#include "tarn/detail/version.hpp"

namespace tarn::detail {

struct CallersArguments {
  const void* const* places = nullptr;
  std::vector<std::byte> (*pack)(const void* const* places) = nullptr;
};

// Both are always null in a worker.
[[gnu::tls_model(
    "initial-exec")]] extern constinit thread_local const CallersArguments* callers_arguments;
[[gnu::tls_model("initial-exec")]] extern constinit thread_local const void* const* lent_arguments;

// It lives during the call of a loop.
template <class... Arguments>
class LentArguments {
 public:
  explicit LentArguments(const Arguments&... arguments) : places_{std::addressof(arguments)...} {}
  LentArguments(const LentArguments&) = delete;
  ~LentArguments() { callers_arguments = outer_; }

 private:
  static std::vector<std::byte> pack_all([[maybe_unused]] const void* const* places) {
    std::vector<std::byte> bytes;
    [[maybe_unused]] const auto add = [&](const auto* argument) {
      const std::vector<std::byte> more = packed(*argument);
      bytes.insert(bytes.end(), more.begin(), more.end());
    };
    (add(static_cast<const Arguments*>(*places++)), ...);
    return bytes;
  }

  const std::array<const void*, sizeof...(Arguments)> places_;
  const CallersArguments own_{places_.data(), pack_all};
  const CallersArguments* const outer_ = std::exchange(callers_arguments, &own_);
};

template <std::size_t kPlace, class Argument>
[[gnu::always_inline]] inline const Argument& lent_or(const Argument& copy) {
  if (is_in(Version::kFlat) || is_in(Version::kDense) || is_in(Version::kStaged) ||
      lent_arguments == nullptr)
    return copy;
  return *static_cast<const Argument*>(lent_arguments[kPlace]);
}

}  // namespace tarn::detail
