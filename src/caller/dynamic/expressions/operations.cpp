#include "caller/dynamic/expressions/operations.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "tarn/error.hpp"

namespace tarn::dynamic {
namespace {

struct Operation {
  std::string_view name;
  std::size_t inputs = 0;
  void (*run)(std::span<double> values, const double* second, const double* third) = nullptr;
  bool needs_conversion = true;  // Or else its results fit any type that they would be given.
};

template <class Function, class... Inputs>
double result_of(Inputs... inputs) {
  const auto result = Function{}(inputs...);
  if constexpr (std::is_same_v<decltype(result), const bool>) {
    return result ? 1.0 : 0.0;  // Unlike a conversion, this is vectorised.
  } else {
    return result;
  }
}

template <class Function>
constexpr Operation operation(std::string_view name, Function /*function*/) {
  constexpr std::size_t kInputs = std::is_invocable_v<Function, double>           ? 1
                                  : std::is_invocable_v<Function, double, double> ? 2
                                                                                  : 3;
  return {name, kInputs, [](std::span<double> values, const double* second, const double* third) {
            for (std::size_t n = 0; n < values.size(); ++n) {
              double& value = values[n];
              if constexpr (kInputs == 1) value = result_of<Function>(value);
              if constexpr (kInputs == 2) value = result_of<Function>(value, second[n]);
              if constexpr (kInputs == 3) value = result_of<Function>(value, second[n], third[n]);
            }
          }};
}

// One that gives true or false, or one of its inputs.
template <class Function>
constexpr Operation choice(std::string_view name, Function function) {
  Operation made = operation(name, function);
  made.needs_conversion = false;
  return made;
}

// It has the sign of the divisor.
double floor_remainder(double a, double b) {
  const double rest = std::fmod(a, b);
  if (rest == 0) return std::copysign(0.0, b);
  return (rest < 0) != (b < 0) ? rest + b : rest;
}

// Not floor(a / b), which is 1 too high where the quotient rounds up to an integer.
double floor_quotient(double a, double b) {
  if (b == 0) return a / b;
  const double rest = std::fmod(a, b);
  return std::round((a - rest) / b) - (rest != 0 && (rest < 0) != (b < 0) ? 1 : 0);
}

// A float's *key* is its place if all are counted off in order. This is also the way back.
template <class T>
auto key_of(auto bits) {
  using Key = std::conditional_t<sizeof(T) == 4, std::int32_t, std::int64_t>;
  const auto key = std::bit_cast<Key>(bits);
  return static_cast<std::make_unsigned_t<Key>>(key < 0 ? key ^ std::numeric_limits<Key>::max()
                                                        : key);
}

// How many steps of 2^shift keys a term lies above `low`. NaN unless that is a digit.
template <class T>
constexpr auto kDigit = [](double term, double low, double shift) {
  const auto steps =
      (key_of<T>(static_cast<T>(term)) - key_of<T>(static_cast<T>(low))) >> int(shift);
  return steps < kDigits && term >= low ? static_cast<int>(steps)
                                        : std::numeric_limits<double>::quiet_NaN();
};
template <class T>
constexpr auto kStepped = [](double low, double steps, double shift) -> double {
  auto key = key_of<T>(static_cast<T>(low));
  key += static_cast<decltype(key)>(steps) << int(shift);
  return std::bit_cast<T>(key_of<T>(key));
};

constexpr double kDegree = std::numbers::pi / 180;
constexpr double kRadian = 180 / std::numbers::pi;

constexpr std::array kOperations{
    operation("positive", [](double a) { return a; }),
    operation("negative", [](double a) { return -a; }),
    operation("absolute", [](double a) { return std::abs(a); }),
    operation("fabs", [](double a) { return std::abs(a); }),
    operation("sign", [](double a) { return a > 0 ? 1 : (a < 0 ? -1 : a + 0.0); }),
    operation("square", [](double a) { return a * a; }),
    operation("reciprocal", [](double a) { return 1 / a; }),
    operation("sqrt", [](double a) { return std::sqrt(a); }),
    operation("cbrt", [](double a) { return std::cbrt(a); }),
    operation("exp", [](double a) { return std::exp(a); }),
    operation("exp2", [](double a) { return std::exp2(a); }),
    operation("expm1", [](double a) { return std::expm1(a); }),
    operation("log", [](double a) { return std::log(a); }),
    operation("log2", [](double a) { return std::log2(a); }),
    operation("log10", [](double a) { return std::log10(a); }),
    operation("log1p", [](double a) { return std::log1p(a); }),
    operation("sin", [](double a) { return std::sin(a); }),
    operation("cos", [](double a) { return std::cos(a); }),
    operation("tan", [](double a) { return std::tan(a); }),
    operation("arcsin", [](double a) { return std::asin(a); }),
    operation("arccos", [](double a) { return std::acos(a); }),
    operation("arctan", [](double a) { return std::atan(a); }),
    operation("sinh", [](double a) { return std::sinh(a); }),
    operation("cosh", [](double a) { return std::cosh(a); }),
    operation("tanh", [](double a) { return std::tanh(a); }),
    operation("arcsinh", [](double a) { return std::asinh(a); }),
    operation("arccosh", [](double a) { return std::acosh(a); }),
    operation("arctanh", [](double a) { return std::atanh(a); }),
    operation("deg2rad", [](double a) { return a * kDegree; }),
    operation("radians", [](double a) { return a * kDegree; }),
    operation("rad2deg", [](double a) { return a * kRadian; }),
    operation("degrees", [](double a) { return a * kRadian; }),
    operation("floor", [](double a) { return std::floor(a); }),
    operation("ceil", [](double a) { return std::ceil(a); }),
    operation("trunc", [](double a) { return std::trunc(a); }),
    operation("rint", [](double a) { return std::rint(a); }),
    choice("isnan", [](double a) { return std::isnan(a); }),
    choice("isinf", [](double a) { return std::isinf(a); }),
    choice("isfinite", [](double a) { return std::isfinite(a); }),
    choice("logical_not", [](double a) { return a == 0; }),
    operation("add", [](double a, double b) { return a + b; }),
    operation("subtract", [](double a, double b) { return a - b; }),
    operation("multiply", [](double a, double b) { return a * b; }),
    operation("divide", [](double a, double b) { return a / b; }),
    operation("floor_divide", [](double a, double b) { return floor_quotient(a, b); }),
    operation("remainder", [](double a, double b) { return floor_remainder(a, b); }),
    operation("fmod", [](double a, double b) { return std::fmod(a, b); }),
    operation("power",
              [](double a, double b) { return b == 2    ? a * a
                                              : b == -1 ? 1 / a
                                                        : std::pow(a, b); }),
    operation("hypot", [](double a, double b) { return std::hypot(a, b); }),
    operation("arctan2", [](double a, double b) { return std::atan2(a, b); }),
    operation("copysign", [](double a, double b) { return std::copysign(a, b); }),
    operation("minimum", [](double a, double b) { return a < b || std::isnan(a) ? a : b; }),
    operation("maximum", [](double a, double b) { return a > b || std::isnan(a) ? a : b; }),
    operation("fmin", [](double a, double b) { return std::fmin(a, b); }),
    operation("fmax", [](double a, double b) { return std::fmax(a, b); }),
    choice("equal", [](double a, double b) { return a == b; }),
    choice("not_equal", [](double a, double b) { return a != b; }),
    choice("less", [](double a, double b) { return a < b; }),
    choice("less_equal", [](double a, double b) { return a <= b; }),
    choice("greater", [](double a, double b) { return a > b; }),
    choice("greater_equal", [](double a, double b) { return a >= b; }),
    choice("logical_and", [](double a, double b) { return a != 0 && b != 0; }),
    choice("logical_or", [](double a, double b) { return a != 0 || b != 0; }),
    choice("logical_xor", [](double a, double b) { return (a != 0) != (b != 0); }),
    operation("bitwise_and", [](double a, double b) { return double(Index(a) & Index(b)); }),
    operation("bitwise_or", [](double a, double b) { return double(Index(a) | Index(b)); }),
    operation("bitwise_xor", [](double a, double b) { return double(Index(a) ^ Index(b)); }),
    operation("left_shift",
              [](double a, double b) { return b < 0 || b > 63 ? 0 : std::ldexp(a, int(b)); }),
    operation(
        "right_shift",
        [](double a, double b) { return double(Index(a) >> (b < 0 || b > 63 ? 63 : int(b))); }),
    operation("invert", [](double a) { return -1 - a; }),
    choice("where", [](double is_so, double a, double b) { return is_so != 0 ? a : b; }),
    // The rest are not NumPy's. These do the work of several that often come together,
    choice("is_number", [](double a) { return !std::isnan(a); }),
    choice("fill_nan", [](double a, double b) { return std::isnan(a) ? b : a; }),
    // and these find the quantiles of very many values.
    choice("if_above",
           [](double a, double b) {
             return a >= b && key_of<double>(a) != key_of<double>(b) ? a : HUGE_VAL;
           }),
    operation("digit32", kDigit<float>),
    operation("digit64", kDigit<double>),
    operation("stepped32", kStepped<float>),
    operation("stepped64", kStepped<double>),
    operation("quantile_place", [](double n, double q,
                                   double way) { return quantile_place(n, q, Between(int(way))); }),
    operation("interpolate", [](double a, double b, double t) { return interpolate(a, b, t); }),
    operation("median_between",
              [](double a, double b, double t) { return median_between(a, b, t); }),
};

[[noreturn, gnu::noinline]] void refuse_integer(double value) {
  throw Error("a computation on the cluster holds integers only below 2^53, and one came to " +
              std::to_string(value) + ". Convert to float64 first");
}

}  // namespace

std::vector<std::string> operation_names() {
  std::vector<std::string> names;
  names.reserve(kOperations.size());
  for (const Operation& known : kOperations) names.emplace_back(known.name);
  return names;
}

int operation_named(std::string_view name, std::size_t inputs) {
  const auto* found = std::ranges::find(kOperations, name, &Operation::name);
  if (found == kOperations.end() || found->inputs != inputs)
    throw Error("there is no operation " + std::string(name) + " with so many inputs");
  return static_cast<int>(found - kOperations.begin());
}

void operate(int operation, ElementType type, std::span<double> values, const double* second,
             const double* third) {
  kOperations[operation].run(values, second, third);
  if (kOperations[operation].needs_conversion) convert(type, values);
}

void convert(ElementType type, std::span<double> values) {
  if (type == ElementType::float64) return;
  with_element_type(type, [&]<class T>(T) {
    for (double& value : values) {
      if constexpr (std::is_integral_v<T>) {
        constexpr double kLeast = std::is_same_v<T, std::uint64_t> ? -1 : -0x1p53;
        if (!(value > kLeast && value < 0x1p53)) refuse_integer(value);
        value = static_cast<double>(static_cast<T>(static_cast<Index>(value)));
      } else {
        value = static_cast<T>(value);
      }
    }
  });
}

double quantile_place(double count, double quantile, Between between) {
  const double place = (count - 1) * quantile;
  switch (between) {
    case Between::kLower:
      return std::floor(place);
    case Between::kHigher:
      return std::ceil(place);
    case Between::kMidpoint:
      return (std::floor(place) + std::ceil(place)) / 2;
    case Between::kNearest:
      return std::rint(place);
    default:
      return place;
  }
}

double interpolate(double low, double high, double share) {
  return share < 0.5 ? low + (high - low) * share : high - (high - low) * (1 - share);
}

double median_between(double low, double high, double share) {
  return share == 0 ? low : (low + high) / 2;
}

bool picks_a_value(Between between) {
  return between == Between::kLower || between == Between::kHigher || between == Between::kNearest;
}

}  // namespace tarn::dynamic
