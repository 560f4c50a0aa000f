// Encodes a box of integers: prediction along each axis in turn, then a Rice code.
#pragma once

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

// False if `field` is malformed.
bool decode_field(const Field& field, Arithmetic arithmetic, const Extents& extents, Word* values,
                  Workspace& workspace);

}  // namespace tarn::codec
