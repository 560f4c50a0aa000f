// Finds a pointer among an aggregate's members, by trying to initialise each of them.
//
// Unlike hidden_pointers.hpp, this is not blinded by an array of char, but it can't see into a
// class that has constructors.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <optional>
#include <ranges>
#include <type_traits>
#include <utility>

namespace tarn::detail {

template <class T>
constexpr bool shows_pointer();

// Converts to any member, or, unless kTakesPointers, to any that shows none.
template <bool kTakesPointers, std::size_t kPlace>
struct AnyMember {
  template <class T>
  // NOLINTNEXTLINE(google-explicit-constructor): it stands for a member's initialiser.
  requires(kTakesPointers || !shows_pointer<T>()) operator T() const;
  template <class T>
  requires(!kTakesPointers && shows_pointer<T>()) operator T() const = delete;
};

template <class T, bool kTakesPointers, std::size_t... kPlaces>
constexpr bool can_initialise(std::index_sequence<kPlaces...> /*places*/) {
  return requires { T{AnyMember<kTakesPointers, 0 * kPlaces>{}...}; };
}

// Each element of an array counts. It is at least kLeast, and more than kMost are not looked at.
template <class T, std::size_t kLeast = 0,
          std::size_t kMost = std::min<std::size_t>(sizeof(T), 8192)>
constexpr std::size_t count_members() {
  constexpr std::size_t kMiddle = std::min(2 * kLeast + 1, (kLeast + kMost + 1) / 2);
  if constexpr (kLeast == kMost) {
    return kLeast;
  } else if constexpr (can_initialise<T, true>(std::make_index_sequence<kMiddle>{})) {
    return count_members<T, kMiddle, kMost>();
  } else {
    return count_members<T, kLeast, kMiddle - 1>();
  }
}

template <class T>
struct Wrapped {};
template <class T>
struct Wrapped<std::optional<T>> : std::remove_cv<T> {};
template <class T, std::size_t kCount>
struct Wrapped<std::array<T, kCount>> : std::remove_cv<T> {};

template <class T>
constexpr bool shows_pointer() {
  if constexpr (requires { typename Wrapped<T>::type; }) {
    return shows_pointer<typename Wrapped<T>::type>();
  } else if constexpr (std::is_class_v<T> && std::is_aggregate_v<T>) {
    constexpr std::make_index_sequence<count_members<T>()> kAll;
    return can_initialise<T, true>(kAll) && !can_initialise<T, false>(kAll);
  } else {
    return std::is_pointer_v<T> || std::ranges::borrowed_range<T>;
  }
}

}  // namespace tarn::detail
