// What the parts of the module share.
#pragma once

#include <cstring>

#include "files/labels/stored.hpp"
#include "native/binding/definitions.hpp"
#include "native/calls.hpp"

namespace tarn::python {

using Handle = labels::Opened;
using GivenAttributes = std::map<std::string, Object>;

inline ElementType type_named(const std::string& name) {
  for (int code = 0; code <= static_cast<int>(ElementType::float64); ++code)
    if (name == name_of(static_cast<ElementType>(code))) return static_cast<ElementType>(code);
  throw Raised::as(PyExc_TypeError, "an array holds integers, float32 or float64, not " + name);
}

template <class T>
std::vector<T> copy_of(const Object& buffer) {
  const Memory memory(buffer, false);
  std::vector<T> values(memory.bytes().size() / sizeof(T));
  if (!values.empty()) std::memcpy(values.data(), memory.bytes().data(), values.size() * sizeof(T));
  return values;
}

inline labels::Values values_from(const Object& given) {
  const auto [type, bytes] = from_python<std::pair<std::string, Object>>(given);
  return {type_named(type), copy_of<std::byte>(bytes)};
}

inline labels::TypedAttributes attributes_from(const GivenAttributes& given) {
  labels::TypedAttributes attributes;
  for (const auto& [name, value] : given) {
    labels::Attribute& attribute = attributes[name];
    if (value.is_text()) {
      attribute = from_python<std::string>(value);
    } else if (value.is_tuple()) {
      attribute = values_from(value);
    } else if (value.is_list()) {
      attribute = from_python<labels::Strings>(value);
    } else {
      attribute = labels::JsonText{string_in(value)};
    }
  }
  return attributes;
}

}  // namespace tarn::python
