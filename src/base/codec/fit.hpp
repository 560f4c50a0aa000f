// Chooses each axis's predictor from a sample. This uses floating point, but the choice is stored,
// so decoding doesn't depend on it.
#pragma once

#include "base/codec/predictor.hpp"

namespace tarn::codec {

// The predictors are to be applied one after another, each to the residuals of the last, and the
// first to the values less `centre`.
Predictors fit_predictors(const Word* values, const Extents& extents, Word centre,
                          Workspace& workspace);

}  // namespace tarn::codec
