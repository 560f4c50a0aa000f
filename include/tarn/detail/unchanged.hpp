// Finds a write through a cast to a copy of a body or its arguments, which would be lost with the
// copy.
#pragma once

#include "tarn/detail/context.hpp"
#include "tarn/detail/pack.hpp"

namespace tarn::detail {

inline constexpr const char* kWroteThroughCast =
    "the body wrote to a capture or an argument through a cast, but iterations share nothing but "
    "arrays. Write to a local copy of it";

// `now` is passed by value, so that the caller's may stay in registers.
template <class T>
[[gnu::noinline]] void expect_unchanged([[maybe_unused]] T now,
                                        [[maybe_unused]] const void* original) {
#if __has_builtin(__builtin_clear_padding)
  if (std::memcmp(static_cast<const void*>(&now), original, sizeof now) == 0) return;
  const auto* in = static_cast<const std::byte*>(original);
  T before = unpack<T>(in);
  __builtin_clear_padding(&now);
  __builtin_clear_padding(&before);
  if (std::memcmp(static_cast<const void*>(&now), static_cast<const void*>(&before), sizeof now) !=
      0)
    refuse_body(kWroteThroughCast);
#endif
}

// Of a value that was unpacked from `in`.
template <class T>
void expect_as_packed(const T& value, const std::byte* in) {
  pack(value, [&](const auto* data, std::size_t size) {
    if (size == sizeof *data) {
      expect_unchanged(*data, in);
    } else if (std::memcmp(static_cast<const void*>(data), in, size) != 0) {
      refuse_body(kWroteThroughCast);
    }
    in += size;
  });
}

}  // namespace tarn::detail
