// Finds a write through a cast to a copy of a body or its arguments, which would be lost with the
// copy.
#pragma once

#include "tarn/detail/context.hpp"
#include "tarn/detail/pack.hpp"

namespace tarn::detail {

inline constexpr const char* kWroteThroughCast =
    "the body wrote to a capture or an argument through a cast, but iterations share nothing but "
    "arrays. Write to a local copy of it";

#if __has_builtin(__builtin_clear_padding)
template <class T>
void copy_padding(T& /*copy*/, const void* /*original*/) {}

// `now` is passed by value, so that the caller's may stay in registers.
template <class T>
[[gnu::noinline]] void expect_unchanged(T now, const void* original) {
  if (std::memcmp(static_cast<const void*>(&now), original, sizeof now) == 0) return;
  const auto* in = static_cast<const std::byte*>(original);
  T before = unpack<T>(in);
  __builtin_clear_padding(&now);
  __builtin_clear_padding(&before);
  if (std::memcmp(static_cast<const void*>(&now), static_cast<const void*>(&before), sizeof now) !=
      0)
    refuse_body(kWroteThroughCast);
}
#else
// This compiler can't tell padding from members, so a copy gets every byte, and all are compared.
template <class T>
[[gnu::always_inline]] inline void copy_padding(T& copy, const void* original) {
  if constexpr (!std::is_empty_v<T>) std::memcpy(static_cast<void*>(&copy), original, sizeof copy);
}

template <class T>
[[gnu::always_inline]] inline void expect_unchanged(const T& now, const void* original) {
  BytesOf<T> bytes;
  std::memcpy(bytes.data(), static_cast<const void*>(&now), sizeof now);
  if (!std::is_empty_v<T> && std::memcmp(bytes.data(), original, sizeof now) != 0)
    refuse_body(kWroteThroughCast);
}
#endif

// These are for a value that was unpacked from `in`.
template <class T>
void copy_packed_padding(T& value, const std::byte* in) {
  pack(value, [&]<class Part>(const Part* data, std::size_t size) {
    if constexpr (!std::is_arithmetic_v<Part> || std::is_same_v<Part, long double>)
      copy_padding(*const_cast<Part*>(data), in);
    in += size;
  });
}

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
