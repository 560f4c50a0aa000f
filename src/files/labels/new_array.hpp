// Makes an array with its coordinates, so that others see all of it or nothing.
#pragma once

#include <functional>

#include "files/labels/variable.hpp"
#include "tarn/array.hpp"

namespace tarn::labels {

// `make(hidden_name, attributes)` creates and fills the array, which then takes `name`. Returns its
// attributes. Throws OutcomeUnknown if it may yet take that name, and otherwise has made nothing.
Attributes make_array(const std::string& name, const Field& field,
                      const std::function<void(const std::string&, const Attributes&)>& make);

}  // namespace tarn::labels
