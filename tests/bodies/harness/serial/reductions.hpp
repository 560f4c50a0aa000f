// Reductions as the manual defines them. An operator is a function of all the values, in order.
#pragma once

#include "loops.hpp"

namespace serial {

template <class T>
std::vector<T> numbers(std::vector<T> values) {
  std::erase_if(values, [](T value) { return std::isnan(value); });
  return values;
}

// The position of the first extreme value, in an order where -0 is less than +0.
template <class T>
Index extreme(const std::vector<T>& values, bool greatest, bool skip_nan) {
  const auto less = [](T a, T b) {
    return a < b || (a == b && std::signbit(a) && !std::signbit(b));
  };
  const auto beats = [&](T a, T b) {
    if (std::isnan(a) || std::isnan(b))
      return std::isnan(a) != std::isnan(b) && std::isnan(a) != skip_nan;
    return greatest ? less(b, a) : less(a, b);
  };
  return std::ranges::min_element(values, beats) - values.begin();
}

template <class T, int Rank>
struct Located {
  T value;
  Point<Rank> index;
};

template <bool kGreatest, bool kSkipNan, bool kLocated>
struct Extreme {
  template <class T, int Rank>
  auto operator()(const std::vector<T>& values, const Domain<Rank>& domain) const {
    const Index position = extreme(values, kGreatest, kSkipNan);
    if constexpr (kLocated) {
      return Located<T, Rank>{values[position], domain.index_at(position)};
    } else {
      return values[position];
    }
  }
};
inline constexpr Extreme<false, false, false> min;
inline constexpr Extreme<true, false, false> max;
inline constexpr Extreme<false, true, false> nanmin;
inline constexpr Extreme<true, true, false> nanmax;
inline constexpr Extreme<false, false, true> minloc;
inline constexpr Extreme<true, false, true> maxloc;
inline constexpr Extreme<false, true, true> nanminloc;
inline constexpr Extreme<true, true, true> nanmaxloc;

inline constexpr auto sum = []<class T>(const std::vector<T>& values, const auto&) {
  return exact_sum<T>(values);
};
inline constexpr auto nansum = [](const auto& values, const auto& domain) {
  return sum(numbers(values), domain);
};
inline constexpr auto nancount = [](const auto& values, const auto&) {
  return std::ssize(numbers(values));
};
inline constexpr auto mean = []<class T>(const std::vector<T>& values, const auto&) {
  if constexpr (std::is_integral_v<T>) {
    return static_cast<f64>(std::accumulate(values.begin(), values.end(), __int128_t{})) /
           values.size();
  } else {
    return exact_sum<f64>(values) / values.size();
  }
};
inline constexpr auto nanmean = [](const auto& values, const auto& domain) {
  return mean(numbers(values), domain);
};

template <class Operator, class T>
auto combine(const Operator& given, const std::vector<T>& values, const auto& domain) {
  if constexpr (requires { std::tuple_size<Operator>::value; }) {
    return std::apply([&](auto... each) { return std::tuple(each(values, domain)...); }, given);
  } else if constexpr (std::is_same_v<T, Affine>) {
    return std::accumulate(values.begin() + 1, values.end(), values[0], given);
  } else {
    return given(values, domain);
  }
}

template <int Rank>
auto values_of(const Domain<Rank>& domain, const auto& body, const auto&... arguments) {
  const auto value = [&](auto... index) { return body(index..., arguments...); };
  std::vector<decltype(std::apply(value, Point<Rank>{}))> values;
  forall(domain, [&](auto... index) { values.push_back(value(index...)); });
  return values;
}

template <class Result>
struct Along {
  Result result;
  std::vector<int> axes;
};

template <class Result>
Along<Result> along(const Result& result, auto... axes) {
  return {result, {axes...}};
}

template <int Rank, class Operator>
requires(!requires(Operator given) {
  given.axes;
}) auto reduce(const Domain<Rank>& domain, const Operator& given, const auto& body,
               const auto&... arguments) {
  return combine(given, values_of(domain, body, arguments...), domain);
}

template <int Rank, class T, int Kept>
void reduce(const Domain<Rank>& domain, const Along<Array<T, Kept>>& along, const auto& given,
            const auto& body, const auto&... arguments) {
  const auto values = values_of(domain, body, arguments...);
  std::vector<std::remove_const_t<decltype(values)>> groups(along.result.domain.size());
  for (Index position = 0; position < domain.size(); ++position) {
    const Point<Rank> index = domain.index_at(position);
    Index group = 0;
    for (int a = 0; a < Rank; ++a)
      if (std::ranges::count(along.axes, a) == 0) group = group * domain.extents[a] + index[a];
    groups[group].push_back(values[position]);
  }
  for (Index group = 0; group < std::ssize(groups); ++group)
    along.result.store->assign(group, static_cast<T>(combine(given, groups[group], domain)));
}

}  // namespace serial
