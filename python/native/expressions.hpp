// Lets Python build expressions, and compute them.
#pragma once

#include <pybind11/pybind11.h>

namespace tarn::python {

void define_expressions(pybind11::module_& module);

}  // namespace tarn::python
