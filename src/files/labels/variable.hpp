// The data model that NetCDF and Zarr share.
#pragma once

#include <fmt/format.h>

#include <map>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/wire.hpp"
#include "caller/dynamic/shape.hpp"
#include "tarn/error.hpp"

namespace tarn::labels {

using dynamic::Region;
using dynamic::Shape;

template <class... Arguments>
[[noreturn]] void fail(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Holds any element exactly.
using Number = long double;

inline bool is_float(ElementType type) { return type >= ElementType::float32; }

// Some numbers of one type.
struct Values {
  ElementType type = ElementType::float64;
  std::vector<std::byte> bytes;
  TARN_FIELDS(type, bytes)

  static Values zeros(ElementType type, Index count) {
    return {type, std::vector<std::byte>(count * size_of(type))};
  }
  // Each number must be in the range of `type`.
  static Values of(ElementType type, const std::vector<Number>& numbers);

  std::size_t size() const { return bytes.size() / size_of(type); }
  std::vector<Number> numbers() const;
  // T must be `type`.
  template <class T>
  std::span<const T> elements() const {
    return {reinterpret_cast<const T*>(bytes.data()), size()};
  }
};

using Strings = std::vector<std::string>;

// What only Zarr's attributes can be, such as a boolean or an object.
struct JsonText {
  std::string text;
  TARN_FIELDS(text)
};

using Attribute = std::variant<std::string, Values, Strings, JsonText>;
using TypedAttributes = std::map<std::string, Attribute>;

// Numbers are in the fewest digits that tell them apart in their type, with spaces between.
// Strings are a line each.
std::string text_of(const Attribute& attribute);
// Empty if there is no such attribute.
std::string text_of(const TypedAttributes& attributes, const std::string& name);
// Split at spaces and commas.
std::vector<std::string> words_of(const TypedAttributes& attributes, const std::string& name);

struct Variable {
  std::string name;
  ElementType type = ElementType::float64;
  std::vector<std::string> dimensions;
  Shape extents;
  TypedAttributes attributes;
  TARN_FIELDS(name, type, dimensions, extents, attributes)
};

// The name of an axis that has none.
inline std::string default_dimension(std::size_t axis) { return fmt::format("dim_{}", axis); }

// A variable that describes another and is small enough to hold, such as a coordinate.
struct Label {
  Variable variable;
  Values values;
  std::optional<Strings> text;  // If its elements are text, `values` and its type mean nothing.
  TARN_FIELDS(variable, values, text)
};

// A variable, and all that describes it.
struct Field {
  Variable variable;
  std::map<std::string, Label> labels;
  TypedAttributes file_attributes;
  TARN_FIELDS(variable, labels, file_attributes)
};

}  // namespace tarn::labels
