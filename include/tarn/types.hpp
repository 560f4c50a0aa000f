// Indices, element types and distributions.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <type_traits>

namespace tarn {

using Index = std::int64_t;

inline constexpr int kMaxRank = 4;

// An index, or a list of extents, with one entry for each axis.
template <int Rank>
using Point = std::array<Index, static_cast<std::size_t>(Rank)>;

// What a user may do with another's array. The values are stored, so they never change.
enum class Right : std::uint8_t { none, read, write };

// Stands for every user, in tarn::share.
inline constexpr const char* kEverybody = "*";

// How a domain's indices are dealt out to the nodes.
enum class Distribution : std::uint8_t {
  block = 0,         // Each node owns one box of neighbouring blocks.
  block_cyclic = 1,  // Blocks are dealt round the nodes, along each axis.
  cyclic = 2,        // Single indices are dealt round the nodes, along each axis.
};

// The values are stored, so they never change.
enum class ElementType : std::uint8_t {
  int8 = 0,
  uint8 = 1,
  int16 = 2,
  uint16 = 3,
  int32 = 4,
  uint32 = 5,
  int64 = 6,
  uint64 = 7,
  float32 = 8,
  float64 = 9,
};

template <class T>
concept ElementValue = std::is_same_v<T, float> || std::is_same_v<T, double> ||
    (std::is_integral_v<T> && !std::is_same_v<T, bool> && sizeof(T) <= 8);

template <ElementValue T>
inline constexpr ElementType element_type_of =
    std::is_floating_point_v<T>
        ? (sizeof(T) == 4 ? ElementType::float32 : ElementType::float64)
        : static_cast<ElementType>(2 * __builtin_ctz(sizeof(T)) + (std::is_signed_v<T> ? 0 : 1));

// Returns `function(T{})`, for the type T that `type` names.
template <class Function>
constexpr decltype(auto) with_element_type(ElementType type, Function&& function) {
  switch (type) {
    case ElementType::int8:
      return function(std::int8_t{});
    case ElementType::uint8:
      return function(std::uint8_t{});
    case ElementType::int16:
      return function(std::int16_t{});
    case ElementType::uint16:
      return function(std::uint16_t{});
    case ElementType::int32:
      return function(std::int32_t{});
    case ElementType::uint32:
      return function(std::uint32_t{});
    case ElementType::int64:
      return function(std::int64_t{});
    case ElementType::uint64:
      return function(std::uint64_t{});
    case ElementType::float32:
      return function(float{});
    default:
      return function(double{});
  }
}

constexpr std::size_t size_of(ElementType type) {
  return with_element_type(type, [](auto value) { return sizeof value; });
}

constexpr const char* name_of(ElementType type) {
  constexpr std::array kNames{"int8",   "uint8", "int16",  "uint16",  "int32",
                              "uint32", "int64", "uint64", "float32", "float64"};
  return kNames.at(static_cast<std::size_t>(type));
}

}  // namespace tarn
