// Finds where a function lets the bits of a computed NaN be seen.
#pragma once

#include "compiler_plugin/gcc/origins.hpp"

namespace tarn::plugin {

struct Exposure {
  std::vector<Use> uses;        // None of these holds a NaN that is the program's own data.
  std::vector<gimple*> masked;  // Arithmetic whose other lanes may hold one.
};

// It errs towards finding too much, which costs time and changes no result.
Exposure exposure_of(function* code);

}  // namespace tarn::plugin
