#include <cmath>

float probability_below(float x) { return (1 + std::erf(x * 0.70710678F)) / 2; }
