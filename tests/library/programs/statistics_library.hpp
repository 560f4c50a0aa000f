// A user's shared library.
#pragma once

#include <functional>

float probability_below(float x);

void set_weight(double value);
// Keeps `first` in a thread_local variable while it calls `second`.
double weighted_sum(double first, const std::function<double()>& second);

// Its first call's argument.
long library_constant(long first);
