// The attributes by which one variable names others, such as "coordinates" and "bounds".
#pragma once

#include <functional>

#include "files/labels/variable.hpp"

namespace tarn::labels {

bool is_reference(const std::string& attribute);

// The variables that one attribute names.
std::vector<std::string> references_in(const TypedAttributes& attributes, const std::string& key);

// Gives the new name for one that the attribute `key` holds, or "" if that variable is gone.
using Renaming = std::function<std::string(const std::string& key, const std::string& name)>;

// What depends on a variable that is gone goes too: its term, or a whole formula.
void rename_references(TypedAttributes& attributes, const Renaming& renamed);

// Leaves only references to the field's own variables, and to those that its file calls external.
void drop_dangling_references(Field& field);

}  // namespace tarn::labels
