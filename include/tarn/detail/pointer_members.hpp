// Refuses a result unless each of its members is seen not to be a pointer. An aggregate's members
// are found by trying to initialise each of them.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <optional>
#include <ranges>
#include <type_traits>
#include <utility>
#include <variant>

#include "tarn/detail/pack.hpp"

namespace tarn::detail {

template <class T>
constexpr bool may_point();

enum class Taking : std::uint8_t { kAll, kNoAnonymous, kNoPointer };

template <class T, Taking kTaking>
concept Taken = kTaking == Taking::kAll ||
                (kTaking == Taking::kNoAnonymous &&
                 (!std::is_union_v<T> || std::is_copy_constructible_v<T>)) ||
                (kTaking == Taking::kNoPointer && !may_point<T>());

// Converts to any member that it takes.
template <Taking kTaking, std::size_t kPlace>
struct AnyMember {
  // NOLINTBEGIN(google-explicit-constructor): it stands for a member's initialiser.
  template <class T>
  requires Taken<T, kTaking>
  operator T() const;

 private:
  // Were it deleted, clang would go on to try the member's own first member.
  template <class T>
  requires(!Taken<T, kTaking>) operator T() const;
  // NOLINTEND(google-explicit-constructor)
};

template <class T, Taking kTaking, std::size_t... kPlaces>
constexpr bool can_initialise(std::index_sequence<kPlaces...> /*places*/) {
  return requires { T{AnyMember<kTaking, 0 * kPlaces>{}...}; };
}

// Each element of an array counts. It is at least kLeast, and more than kMost are not looked at.
template <class T, std::size_t kLeast = 0,
          std::size_t kMost = std::min<std::size_t>(sizeof(T), 8192)>
constexpr std::size_t count_members() {
  constexpr std::size_t kMiddle = std::min(2 * kLeast + 1, (kLeast + kMost + 1) / 2);
  if constexpr (kLeast == kMost) {
    return kLeast;
  } else if constexpr (can_initialise<T, Taking::kAll>(std::make_index_sequence<kMiddle>{})) {
    return count_members<T, kMiddle, kMost>();
  } else {
    return count_members<T, kLeast, kMiddle - 1>();
  }
}

template <class T>
constexpr bool shows_members() {
  if constexpr (std::is_class_v<T> && std::is_aggregate_v<T>) {
    constexpr std::size_t kCount = count_members<T>();
    return can_initialise<T, Taking::kAll>(std::make_index_sequence<kCount>{}) &&
           !can_initialise<T, Taking::kAll>(std::make_index_sequence<kCount + 1>{});
  } else {
    return false;
  }
}

template <class T>
inline constexpr bool kIsArray = false;
template <class T, std::size_t kCount>
inline constexpr bool kIsArray<std::array<T, kCount>> = true;

// As std::complex is, whose header would slow every program's compilation.
template <class T>
concept Complex = std::floating_point<typename T::value_type> &&
                      sizeof(T) == 2 * sizeof(typename T::value_type) &&
                  requires(T z) {
  T{z.real(), z.imag()};
};

template <class T>
constexpr T made_of_ones() {
  BytesOf<T> bytes{};
  bytes.fill(1);
  return std::bit_cast<T>(bytes);
}

template <auto>
struct Constant {};

// No constant has a pointer that was made of bytes. g++ looks into arrays for one only if the
// constant is a template's argument.
template <class T>
constexpr bool rules_out_pointers() {
  if constexpr (alignof(T) >= alignof(void*)) {
#ifdef __clang__
    return requires { typename Constant<(made_of_ones<T>(), true)>; };
#else
    if constexpr (!requires { typename Constant<made_of_ones<T>()>; })
      refuse_hidden_pointers<T, true>();
#endif
  }
  return true;
}

template <class T>
constexpr bool may_point() {
  if constexpr (kIs<T, std::optional> || kIsArray<T> || Sequence<T> || Complex<T>) {
    return may_point<std::remove_cv_t<typename T::value_type>>();
  } else if constexpr (Product<T> || kIs<T, std::variant>) {
    return []<template <class...> class List, class... Parts>(List<Parts...>*) {
      return (may_point<std::remove_cv_t<Parts>>() || ...);
    }(static_cast<T*>(nullptr));
  } else if constexpr (shows_members<T>()) {
    constexpr std::make_index_sequence<count_members<T>()> kEach;
    // An anonymous union can't be examined by itself.
    if constexpr (can_initialise<T, Taking::kNoAnonymous>(kEach)) {
      return !can_initialise<T, Taking::kNoPointer>(kEach);
    } else {
      return !rules_out_pointers<T>();
    }
  } else if constexpr (std::is_pointer_v<T> || std::ranges::borrowed_range<T>) {
    return true;
  } else if constexpr (std::is_class_v<T> || std::is_union_v<T>) {
    return !rules_out_pointers<T>();
  } else {
    return false;
  }
}

// Nothing would catch `main` as it followed a pointer into a worker.
template <class T>
constexpr void check_result() {
  static_assert(!may_point<T>(),
                "a body's result can't hold a pointer or view, which would lead into a worker, "
                "nor a class or union that could hide one. Return numbers, or a struct of them "
                "that has no constructors");
}

}  // namespace tarn::detail
