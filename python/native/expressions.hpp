// Lets Python build expressions, and compute them.
#pragma once

#include "caller/dynamic/expressions/expression.hpp"
#include "native/binding/definitions.hpp"

namespace tarn::python {

struct Formula {
  dynamic::Expression expression;
};

void define_expressions(const Scope& module);

}  // namespace tarn::python
