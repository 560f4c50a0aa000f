// Finds where a function lets the bits of a computed NaN be seen.
#pragma once

#include "compiler_plugin/gcc/origins.hpp"

namespace tarn::plugin {

struct Exposure {
  // None holds a NaN that is the program's own data. With each, whether it may be a signalling one.
  std::vector<std::pair<Use, bool>> uses;
  std::vector<gimple*> masked;  // Arithmetic whose other lanes may hold one.
  bool spares_results = false;  // Of a stencil, as in sweep_marks.hpp.
};

// It errs towards finding too much, which costs time and changes no result.
Exposure exposure_of(function* code);

}  // namespace tarn::plugin
