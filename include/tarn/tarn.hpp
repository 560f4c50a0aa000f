// All of Tarn's library. docs/program/ is its manual.
#pragma once

#if defined(__ASSOCIATIVE_MATH__) || defined(__RECIPROCAL_MATH__) || \
    defined(__NO_SIGNED_ZEROS__) || __FINITE_MATH_ONLY__
#error "With -ffast-math or its like, a loop could give other bits on another machine. Leave it out"
#endif

#include "tarn/array.hpp"
#include "tarn/domain.hpp"
#include "tarn/error.hpp"
#include "tarn/lanes.hpp"
#include "tarn/loops.hpp"
#include "tarn/reduce.hpp"
#include "tarn/stencil.hpp"
#include "tarn/step.hpp"
