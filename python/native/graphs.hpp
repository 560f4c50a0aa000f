// Graphs of Python's own tasks.
#pragma once

#include "native/binding/definitions.hpp"

namespace tarn::python {

void define_graphs(const Scope& module);

}  // namespace tarn::python
