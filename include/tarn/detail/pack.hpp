// How bodies, arguments and results travel between copies of one executable.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <utility>
#include <vector>

#include "tarn/detail/hidden_pointers.hpp"
#include "tarn/detail/mutable_members.hpp"

namespace tarn::detail {

template <class T>
using BytesOf = std::array<unsigned char, sizeof(T)>;

// A type whose bytes mean the same in another process. A constant expression can't make a pointer
// or a reference from bytes, which is how they are found. Clang can't evaluate that for every plain
// type.
#ifdef __clang__
template <class T>
concept Plain = std::is_trivially_copyable_v<T> && !std::is_pointer_v<T>;
#else
template <class T>
concept Plain = std::is_trivially_copyable_v<T> && !std::is_pointer_v<T> && requires {
  typename std::bool_constant<(static_cast<void>(std::bit_cast<T>(BytesOf<T>{})), true)>;
};
#endif

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Parameters>
inline constexpr bool kIs<Template<Parameters...>, Template> = true;

template <class T>
concept Sequence = kIs<T, std::vector> || kIs<T, std::basic_string>;
template <class T>
concept Product = kIs<T, std::tuple> || kIs<T, std::pair>;
template <class T>
concept Numbers = Sequence<T> && std::is_arithmetic_v<typename T::value_type> &&
    !std::is_same_v<typename T::value_type, bool>;

template <class T>
constexpr void check_members() {
  if constexpr (Plain<T>) {
    refuse_hidden_pointers<T>();
    refuse_mutable_members<T>();
  }
}

template <class Body>
constexpr void check_captures() {
  constexpr bool kIsFunction = std::is_function_v<std::remove_pointer_t<Body>>;
  static_assert(!kIsFunction,
                "a body can't be a plain function. Wrap it in a lambda that calls it, such as "
                "[](tarn::Index i) { return f(i); }");
  static_assert(
      kIsFunction || Plain<Body>,
      "a body runs on other machines, so it can't capture a pointer, a reference, `this`, a "
      "std::optional or an object that owns memory. Capture numbers and arrays by value, with "
      "[=], and pass vectors, strings and optionals as arguments after the body");
  check_members<Body>();
}

// Gives the value's bytes to `sink(data, size)`, in pieces.
template <class T, class Sink>
void pack(const T& value, Sink&& sink) {
  if constexpr (Numbers<T>) {
    pack(value.size(), sink);
    if (!value.empty()) sink(value.data(), value.size() * sizeof(typename T::value_type));
  } else if constexpr (Sequence<T>) {
    pack(value.size(), sink);
    for (const auto& item : value) pack(item, sink);
  } else if constexpr (Product<T>) {
    std::apply([&](const auto&... parts) { (pack(parts, sink), ...); }, value);
  } else if constexpr (kIs<T, std::optional>) {
    pack(value.has_value(), sink);
    if (value) pack(*value, sink);
  } else {
    static_assert(
        Plain<T> && !std::is_array_v<T>,
        "an argument or result travels to another machine, so it must be made of numbers, "
        "arrays' handles, plain structs without pointers, std::array, std::vector, std::string, "
        "std::optional, std::pair and std::tuple");
    check_members<T>();
    sink(&value, sizeof value);
  }
}

template <class... T>
std::size_t packed_size(const T&... values) {
  std::size_t total = 0;
  (pack(values, [&](const void*, std::size_t size) { total += size; }), ...);
  return total;
}

template <class... T>
void pack_into(std::byte* out, const T&... values) {
  const auto copy = [&](const void* data, std::size_t size) {
    std::memcpy(out, data, size);
    out += size;
  };
  (pack(values, copy), ...);
}

template <class... T>
std::vector<std::byte> packed(const T&... values) {
  std::vector<std::byte> bytes(packed_size(values...));
  pack_into(bytes.data(), values...);
  return bytes;
}

// Reads one value, and moves `in` past it.
template <class T>
T unpack(const std::byte*& in) {
  if constexpr (Numbers<T>) {
    T values(unpack<std::size_t>(in), typename T::value_type{});
    const std::size_t size = values.size() * sizeof(typename T::value_type);
    if (size > 0) std::memcpy(values.data(), in, size);
    in += size;
    return values;
  } else if constexpr (Sequence<T>) {
    T values;
    const auto count = unpack<std::size_t>(in);
    values.reserve(count);
    while (values.size() < count) values.push_back(unpack<typename T::value_type>(in));
    return values;
  } else if constexpr (Product<T>) {
    return [&]<std::size_t... I>(std::index_sequence<I...>) {
      return T{unpack<std::remove_const_t<std::tuple_element_t<I, T>>>(in)...};
    }
    (std::make_index_sequence<std::tuple_size_v<T>>{});
  } else if constexpr (kIs<T, std::optional>) {
    return unpack<bool>(in) ? T(unpack<typename T::value_type>(in)) : T();
  } else {
    BytesOf<T> bytes;
    std::memcpy(bytes.data(), in, sizeof(T));
    in += sizeof(T);
    return std::bit_cast<T>(bytes);
  }
}

}  // namespace tarn::detail
