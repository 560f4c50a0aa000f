// What the parts of the module share.
#pragma once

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

}  // namespace tarn::python
