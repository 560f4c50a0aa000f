// Keeps a loop from computing one reduction twice for the same element.
#pragma once

#include "caller/dynamic/expressions/expression.hpp"

namespace tarn::dynamic {

// Has the same values.
Expression with_sharing(const Expression& root);

}  // namespace tarn::dynamic
