// Encodes a box of integers: prediction along each axis in turn, then a Rice code.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/codec/predictor.hpp"
#include "base/codec/rice.hpp"

namespace tarn::codec {

struct Field {
  Word centre = 0;  // Taken off the values that no axis predicts.
  Predictors predictors;
  RiceStreams residuals;
  TARN_FIELDS(centre, predictors, residuals)
};

// `values` is from the workspace, and is overwritten. Unless `predictors` is given, they are
// fitted.
Field encode_field(Word* values, const Extents& extents, const Predictors* predictors,
                   Workspace& workspace);

// Whether decoding needs no slack after the values, so that they need not be from a workspace.
bool decodes_in_place(const Extents& extents);

// False if `field` is malformed. It calls `finish(first, count)` for each run of values as soon as
// they are final, and so still in the cache.
using FinishRun = absl::FunctionRef<void(std::size_t, std::size_t)>;
bool decode_field(const Field& field, Arithmetic arithmetic, const Extents& extents, Word* values,
                  Workspace& workspace, FinishRun finish);

}  // namespace tarn::codec
