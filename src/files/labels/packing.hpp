// The bytes in which a field's description is stored.
#pragma once

#include <set>
#include <string>

#include "files/labels/variable.hpp"

namespace tarn::labels {

struct StoredField {
  Field field;
  // Names that the array's axes have had, besides the field's own. A label along one is hidden
  // while no axis has that name.
  std::set<std::string> former_axes;
  // The axes of the variable, if it has had over four. The field's own may no longer show that.
  Variable unstacked;
  TARN_FIELDS(field, former_axes, unstacked)
};

std::string pack(const StoredField& stored);
// Throws, naming the array, if the bytes are damaged or of a later format.
StoredField unpack(const std::string& array_name, std::string_view packed);

}  // namespace tarn::labels
