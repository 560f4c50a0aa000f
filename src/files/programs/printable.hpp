// Other users' text, and that of files, must not steer a terminal or forge lines of output.
#pragma once

#include <string>
#include <string_view>

namespace tarn::files {

// Writes control characters, and bytes that are not UTF-8, as in "\x1b".
std::string printable(std::string_view text);

}  // namespace tarn::files
