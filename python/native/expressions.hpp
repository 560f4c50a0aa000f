// Lets Python build expressions, and compute them.
#pragma once

#include "caller/dynamic/expressions/expression.hpp"
#include "native/transactions.hpp"

namespace tarn::python {

struct Formula {
  dynamic::Expression expression;
  std::shared_ptr<const Sources> sources = std::make_shared<Sources>();
};

Sources sources_of(const std::vector<Formula>& formulas);

void define_expressions(const Scope& module);

}  // namespace tarn::python
