// Labels of text are kept, and exported, as UTF-8.
#pragma once

#include "files/labels/variable.hpp"

namespace tarn::files {

// Converts lines from an encoding, which is UTF-8 if it is empty. If they are not in that one, this
// takes them for Latin-1, which loses no byte, and returns false.
bool convert_to_utf8(labels::Strings& lines, const std::string& encoding);

}  // namespace tarn::files
