// What the parts of the module share.
#pragma once

#include <pybind11/stl.h>

#include <cstring>

#include "files/labels/stored.hpp"
#include "native/calls.hpp"

namespace tarn::python {

using Handle = labels::Opened;

inline ElementType type_named(const std::string& name) {
  for (int code = 0; code <= static_cast<int>(ElementType::float64); ++code)
    if (name == name_of(static_cast<ElementType>(code))) return static_cast<ElementType>(code);
  throw pybind11::type_error("an array holds integers, float32 or float64, not " + name);
}

template <class T>
std::vector<T> copy_of(const pybind11::buffer& buffer) {
  const Memory memory(buffer, false);
  std::vector<T> values(memory.bytes().size() / sizeof(T));
  if (!values.empty()) std::memcpy(values.data(), memory.bytes().data(), values.size() * sizeof(T));
  return values;
}

inline labels::Values values_from(const pybind11::handle& given) {
  const auto [type, bytes] = given.cast<std::pair<std::string, pybind11::buffer>>();
  return {type_named(type), copy_of<std::byte>(bytes)};
}

inline labels::TypedAttributes attributes_from(const pybind11::dict& given) {
  labels::TypedAttributes attributes;
  for (const auto& [name, value] : given) {
    labels::Attribute& attribute = attributes[name.cast<std::string>()];
    if (pybind11::isinstance<pybind11::str>(value)) {
      attribute = value.cast<std::string>();
    } else if (pybind11::isinstance<pybind11::tuple>(value)) {
      attribute = values_from(value);
    } else if (pybind11::isinstance<pybind11::list>(value)) {
      attribute = value.cast<labels::Strings>();
    } else {
      attribute = labels::JsonText{value.cast<pybind11::bytes>()};
    }
  }
  return attributes;
}

}  // namespace tarn::python
