// Graphs of Python's own tasks.
#pragma once

#include <pybind11/pybind11.h>

namespace tarn::python {

void define_graphs(pybind11::module_& module);

}  // namespace tarn::python
