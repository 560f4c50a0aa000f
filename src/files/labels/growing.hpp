// Extends an array together with its coordinates.
#pragma once

#include "files/labels/stored.hpp"

namespace tarn::labels {

// The new elements of some labels, by name: numbers in each label's own units, or text.
using NewElements = std::map<std::string, std::variant<std::vector<Number>, Strings>>;

using Fill = std::function<void(const dynamic::Array& longer, Index first)>;

// As tarn::extend. `more` has the new elements of every label that lies along the first axis, and
// of no other. If the axis's own coordinate ascends, they must carry that on. Throws Conflict if
// the array's length, its dimensions or a coordinate along that axis are no longer these.
// `revise` may make more changes to the longer field. With `holds_steps`, the new values came with
// the note of steps_note.hpp.
Opened extend(const Labelled& array, Index count, const NewElements& more, const Fill& fill,
              const std::function<void(Field&)>& revise = {}, bool holds_steps = false);

// The same, where `lengthen` makes the field that of the longer array. It is given all of the
// array's attributes, and the labels that fit it; and again, if they are edited meanwhile.
Opened extend_as(const Labelled& array, Index count, const std::function<void(Field&)>& lengthen,
                 const Fill& fill, bool holds_steps);

}  // namespace tarn::labels
