// What an expression can do to each element. Names and meanings are those of NumPy's functions.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "caller/dynamic/expressions/expression.hpp"

namespace tarn::dynamic {

// Each pass over the terms of a long quantile finds a digit of this many bits.
inline constexpr int kDigitBits = 13;
inline constexpr int kDigits = 1 << kDigitBits;

std::vector<std::string> operation_names();

// Throws unless there is one of this name that takes so many inputs.
int operation_named(std::string_view name, std::size_t inputs);

// `values` holds the first input, and takes the results, which are of `type`.
void operate(int operation, ElementType type, std::span<double> values, const double* second,
             const double* third);

// Rounds or wraps each value to `type`. Throws if an integer may have lost digits, or is NaN.
void convert(ElementType type, std::span<double> values);

// Where a quantile lies among `count` sorted values, and the value `share` of the way between two.
// The formulas are NumPy's, so `interpolate` may give NaN beside an infinity, whatever the share.
double quantile_place(double count, double quantile, Between between);
double interpolate(double low, double high, double share);
double median_between(double low, double high, double share);
// Whether the quantile is always one of the values.
bool picks_a_value(Between between);

}  // namespace tarn::dynamic
