// All of Tarn's library. docs/program/ is its manual.
#pragma once

#include "tarn/array.hpp"
#include "tarn/collect.hpp"
#include "tarn/domain.hpp"
#include "tarn/error.hpp"
#include "tarn/extend.hpp"
#include "tarn/jobs.hpp"
#include "tarn/lanes.hpp"
#include "tarn/later.hpp"
#include "tarn/loops.hpp"
#include "tarn/random.hpp"
#include "tarn/reduce.hpp"
#include "tarn/stencil.hpp"
#include "tarn/step.hpp"
