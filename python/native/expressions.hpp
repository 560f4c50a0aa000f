// Lets Python build expressions, and compute them.
#pragma once

#include <pybind11/pybind11.h>

#include "caller/dynamic/expressions/expression.hpp"

namespace tarn::python {

// pybind11 can't hold a pointer to a constant.
struct Formula {
  dynamic::Expression expression;
};

void define_expressions(pybind11::module_& module);

}  // namespace tarn::python
