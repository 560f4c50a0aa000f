// Puts several arrays' descriptions together, as one file will hold them.
#pragma once

#include "files/dataset.hpp"

namespace tarn::files {

// Throws if two clash in a name, in the length of a named dimension, or in a coordinate. The file
// has the attributes in which no two differ. Chunks are left for the caller to choose.
Contents contents_of(std::vector<Field> fields);

}  // namespace tarn::files
