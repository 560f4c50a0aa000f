#include "worker/workspace/terms.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/exact/modes.hpp"
#include "tarn/detail/exact_sum.hpp"

namespace tarn::workspace {
namespace {

using detail::ExactSum;
using detail::from_bits;
using detail::to_bits;

constexpr Bits kSign = Bits{1} << 63;
constexpr Bits kInfinity = 0x7ff0'0000'0000'0000;
constexpr Bits kNan = 0x7ff8'0000'0000'0000;
constexpr Bits kNoMultiple = 0xfffc'0000'0000'0000;  // Amid the negative quiet NaNs.
constexpr double kUnit = 0x1p1023;                   // Of a multiple.
constexpr std::size_t kMostMergedTerms = 64;

bool is_finite(Bits term) { return (term & ~kSign) < kInfinity; }
bool is_multiple(Bits term) { return term >= (kSign | kNan); }
bool is_nan_or_infinity(Bits term) { return !is_finite(term) && !is_multiple(term); }
std::int64_t units_in(Bits multiple) { return static_cast<std::int64_t>(multiple - kNoMultiple); }

// The compiler may move arithmetic past a change of modes, but not such a call.
template <class Work>
[[gnu::noipa]] auto call_apart(const Work& work) {
  return work();
}

// A sum's rounding error can be found only when rounding to nearest, with subnormals.
template <class Work>
auto in_default_modes(const Work& work) {
  const exact::Modes modes = exact::current_modes();
  if (modes == exact::Modes::kDefault) [[likely]]
    return work();
  exact::set_modes(exact::Modes::kDefault);
  auto result = call_apart(work);
  exact::set_modes(modes);
  return result;
}

// Adds `term` to `held`, and returns the rest: what rounding dropped, or the whole term if the sum
// would be out of range, or 0 for nothing. A NaN or an infinity swallows all other terms.
Bits add_exactly(Bits& held, Bits term) {
  if (is_nan_or_infinity(term)) [[unlikely]] {
    held = is_nan_or_infinity(held) && held != term ? kNan : term;
    return 0;
  }
  if (is_nan_or_infinity(held)) [[unlikely]]
    return 0;
  auto rounded = from_bits<double>(held);
  const auto more = from_bits<double>(term);
  const double dropped = add_with_rest(rounded, more);
  if (!std::isfinite(dropped)) [[unlikely]]
    return more == 0 ? 0 : term;
  held = to_bits(rounded);
  return dropped == 0 ? 0 : to_bits(dropped);
}

// Takes a finite sum apart. It calls `take` at least once, so that a zero keeps its sign.
template <class Take>
void expand(ExactSum sum, Take take) {
  double part = sum.to_double();
  do {
    take(part);
    sum.add(-part);
    part = sum.to_double();
  } while (part != 0);
}

// Large terms are summed apart, scaled down so that their sum can be told in doubles.
Terms condense(std::span<const Bits> terms) {
  constexpr double kLarge = 0x1p960, kScale = 0x1p-64;
  ExactSum small, large;
  bool has_large = false;
  Bits swallowing = 0;
  for (const Bits term : terms) {
    const auto value = from_bits<double>(term);
    if (is_nan_or_infinity(term)) {
      add_exactly(swallowing, term);
    } else if (is_finite(term) && std::abs(value) < kLarge) {
      small.add(value);
    } else {
      has_large = true;
      large.add(is_finite(term) ? value * kScale
                                : static_cast<double>(units_in(term)) * (kUnit * kScale));
    }
  }
  if (swallowing != 0) return {swallowing};

  Terms parts;
  expand(small, [&](double part) { parts.push_back(to_bits(part)); });
  if (!has_large) return parts;
  const auto units = static_cast<std::int64_t>(large.to_double() / (kUnit * kScale));
  if (units != 0) parts.push_back(kNoMultiple + static_cast<Bits>(units));
  large.add(static_cast<double>(-units) * (kUnit * kScale));
  expand(large, [&](double part) { parts.push_back(to_bits(part / kScale)); });
  return parts;
}

Bits add_floats(ElementType type, Bits value, std::span<const Bits> terms) {
  absl::InlinedVector<double, 8> all{from_bits<double>(term_of(type, value))};
  std::optional<std::int64_t> units;
  for (const Bits term : terms) {
    is_multiple(term) ? void(units = units.value_or(0) + units_in(term))
                      : all.push_back(from_bits<double>(term));
  }
  if (units) {
    // Each of the others can cancel under two units, so any more than these overflow just the same.
    const std::int64_t count = std::min(std::abs(*units), 2 * std::ssize(all) + 2);
    all.insert(all.end(), count, *units < 0 ? -kUnit : kUnit);
    all.push_back(0);
  }
  return type == ElementType::float32 ? to_bits(detail::exact_sum_to_float(all.data(), all.size()))
                                      : to_bits(detail::exact_sum(all.data(), all.size()));
}

// Flipping these of a value's bits gives its limit, and the reverse.
template <class T>
Bits flipped_for(std::uint32_t tag, bool is_negative) {
  constexpr Bits kAll = ~Bits{0} >> (64 - 8 * sizeof(T)), kTop = kAll - kAll / 2;
  const Bits rising = std::is_unsigned_v<T>                   ? 0
                      : !std::is_integral_v<T> && is_negative ? kAll
                                                              : kTop;
  return tag == kRaising ? rising : rising ^ kAll;
}

}  // namespace

Bits limit_of(ElementType type, std::uint32_t tag, Bits value) {
  return with_element_type(type, [&]<class T>(T) {
    constexpr Bits kTop = Bits{1} << (8 * sizeof(T) - 1);
    if (!std::is_integral_v<T> && (value & ~kTop) > to_bits(std::numeric_limits<T>::infinity()))
      return ~Bits{0};
    return value ^ flipped_for<T>(tag, (value & kTop) != 0);
  });
}

Bits with_limit(ElementType type, Bits value, std::uint32_t tag, Bits limit) {
  if (limit <= limit_of(type, tag, value)) return value;
  return with_element_type(type, [&]<class T>(T) {
    if (!std::is_integral_v<T> && limit == ~Bits{0})
      return to_bits(std::numeric_limits<T>::quiet_NaN());
    return limit ^ flipped_for<T>(tag, (limit >> (8 * sizeof(T) - 1) != 0) == (tag == kLowering));
  });
}

Bits float_term_of(ElementType type, Bits value) {
  if (type == ElementType::float32) {
    const auto widen = [value] { return to_bits<double>(from_bits<float>(value)); };
    constexpr Bits kFloatExponent = 0x7f80'0000;
    value = (value & kFloatExponent) != 0 ? widen() : in_default_modes(widen);
  }
  return (value & ~kSign) > kInfinity ? kNan : value;
}

Bits add_terms(ElementType type, Bits value, std::span<const Bits> terms) {
  if (is_float(type)) return in_default_modes([&] { return add_floats(type, value, terms); });
  return std::accumulate(terms.begin(), terms.end(), value) &
         (~Bits{0} >> (64 - 8 * size_of(type)));
}

void merge_term(ElementType type, Terms& terms, Bits term) {
  if (terms.empty()) return terms.push_back(term);
  if (!is_float(type)) {
    terms.front() += term;
    return;
  }
  const Bits rest = in_default_modes([&] {
    Bits left = add_exactly(terms.front(), term);
    for (std::size_t k = 1; left != 0 && k < terms.size(); ++k) left = add_exactly(terms[k], left);
    return left;
  });
  if (rest != 0) terms.push_back(rest);
  if (terms.size() > kMostMergedTerms) terms = condensed(terms);
}

Terms condensed(std::span<const Bits> terms) {
  constexpr std::size_t kFew = 4;
  if (terms.size() <= kFew) return {terms.begin(), terms.end()};
  return in_default_modes([&] { return condense(terms); });
}

Bits add_to_pair(Bits& high, Bits& low, Bits term) {
  return in_default_modes([&] {
    const Bits rest = add_exactly(high, term);
    return rest == 0 ? 0 : add_exactly(low, rest);
  });
}

}  // namespace tarn::workspace
