// Encodes a box of integers: prediction along each axis in turn, then a Rice code.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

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

// With another field's predictors and centre. `fill(first, count)` provides `values` a few at a
// time, each of which begin their way while they are in the cache. Empty if it returns false.
std::optional<Field> encode_field_like(Field field, Word* values, const Extents& extents,
                                       absl::FunctionRef<bool(std::size_t, std::size_t)> fill,
                                       Workspace& workspace);

// False if `field` is malformed.
bool decode_field(const Field& field, Arithmetic arithmetic, const Extents& extents, Word* values,
                  Workspace& workspace);

}  // namespace tarn::codec
