// How a file records an array's layout, so that a backup is restored as it was.
#pragma once

#include "caller/dynamic/array.hpp"
#include "files/dataset.hpp"

namespace tarn::files {

inline constexpr const char* kLayoutKey = "_TarnLayout";

// The distribution and the block's extents, as in "cyclic 8 64". Empty for the default layout.
std::string layout_note(const dynamic::Array& array);

// An array laid out as the note says. A note for another rank is ignored, as other tools keep a
// variable's attributes when they slice it.
dynamic::Array create_as_noted(const std::string& name, const Variable& variable,
                               const Attributes& attributes, const std::string& note);

}  // namespace tarn::files
