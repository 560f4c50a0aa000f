#include "statistics_library.hpp"

#include <cmath>

float probability_below(float x) { return (1 + std::erf(x * 0.70710678F)) / 2; }

namespace {

double weight = 1;
thread_local double scratch = 0;

}  // namespace

void set_weight(double value) { weight = value; }

double weighted_sum(double first, const std::function<double()>& second) {
  scratch = first;
  const double other = second();
  return weight * (scratch + other);
}

long library_constant(long first) {
  static const long kValue = first;
  return kValue;
}
