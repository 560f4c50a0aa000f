// Extends an array together with its coordinates.
#pragma once

#include "caller/dynamic/array.hpp"
#include "files/labels/variable.hpp"

namespace tarn::labels {

// The new elements of some labels, by name: numbers in each label's own units, or text.
using NewElements = std::map<std::string, std::variant<std::vector<Number>, Strings>>;

// As tarn::extend. `more` has the new elements of every label that lies along the first axis, and
// of no other. If the axis's own coordinate ascends, they must carry that on.
dynamic::Array extend(const std::string& array_name, Index count, const NewElements& more,
                      const dynamic::Array::Fill& fill);

}  // namespace tarn::labels
