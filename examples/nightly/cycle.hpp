// The nightly run's arrays, and the phases of one cycle.
#pragma once

#include <string>
#include <tarn/tarn.hpp>

#include "model.hpp"

namespace nightly {

struct Arrays {
  tarn::Array<double, 3> field;
  tarn::Array<double, 1> innov;
  tarn::Array<i64, 2> hits;
  tarn::Array<double, 1> columns;
  tarn::Array<double, 1> patches;
};

void fill(const Size& size, const Arrays& arrays);
void sweep(const Size& size, const Arrays& arrays);
void look_up(const Size& size, const Arrays& arrays, int cycle);
void call_columns(const Size& size, const Arrays& arrays, int cycle);
void call_patches(const Size& size, const Arrays& arrays, int cycle);

// The cycle's line of output.
std::string summarise(const Size& size, const Arrays& arrays, int cycle);

}  // namespace nightly
