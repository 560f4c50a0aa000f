// Opens an array again without ending the handles that the program has on it.
#pragma once

#include "files/labels/stored.hpp"

namespace tarn::labels {

// As open(), but if the program has a handle of at least `least_length`, it gives that one. The
// attributes and coordinates are today's, as far as that handle reaches.
Opened reopen(const std::string& name, Index least_length);

}  // namespace tarn::labels
