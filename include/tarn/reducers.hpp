// The operators that reduce() takes. Each gives the same bits in every run.
//
// A reducer makes a plain partial result from a stretch of values (`fold`), appends one to another
// (`merge`), and turns the last into the answer (`finish`), or answers for an empty domain
// (`empty`).
#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <tuple>
#include <type_traits>
#include <utility>

#include "tarn/detail/exact_sum.hpp"
#include "tarn/detail/kernel.hpp"
#include "tarn/error.hpp"

namespace tarn {

// A value, and the lowest index at which it occurs.
template <class T, int Rank>
struct Located {
  T value;
  Point<Rank> index;
};

namespace detail {

struct Reducer {
  static constexpr bool kOrdered = false;

  template <class T, int Rank>
  [[noreturn]] static void empty() {
    throw Error(
        "cannot reduce an empty domain with this operator, which has no answer for no values");
  }
};

// `partial` is null for an empty domain.
template <class AnyReducer, class Value, int Rank>
auto answer(const typename AnyReducer::template Partial<Value>* partial) {
  if (partial == nullptr) {
    if constexpr (std::is_void_v<decltype(AnyReducer::template empty<Value, Rank>())>) {
      AnyReducer::template empty<Value, Rank>();
    } else {
      return AnyReducer::template empty<Value, Rank>();
    }
  }
  return AnyReducer::template finish<Value, Rank>(*partial);
}

template <class T>
bool is_nan(T value) {
  return value != value;  // NOLINT(misc-redundant-expression)
}

// Adds the values that are not NaN, and returns how many those are.
Index add_numbers(ExactSum& sum, const double* values, Index count);
Index add_numbers(ExactSum& sum, const float* values, Index count);

// A sum of narrow integers would soon pass their own range.
template <class T>
using SumOf = std::conditional_t<std::is_integral_v<T> && sizeof(T) < 8, std::int64_t, T>;

enum class Total { kSum, kMean, kCount };

template <Total kWanted, bool kSkipNan>
struct Totals : Reducer {
  // Integers are summed in 128 bits, so that their mean is right even where their sum wraps.
  template <class T>
  struct Partial {
    std::conditional_t<std::is_floating_point_v<T>, ExactSum, __int128_t> sum{};
    Index count = 0;
  };

  template <class T>
  static Partial<T> fold(const T* values, const Stretch& stretch) {
    static_assert(ElementValue<T>, "the body must return a float, a double or an integer");
    Partial<T> partial{.count = stretch.count};
    if constexpr (std::is_integral_v<T>) {
      // One sum would wait for each addition.
      constexpr Index kSums = 8;
      std::conditional_t<kWanted == Total::kSum, std::uint64_t, __int128_t> sums[kSums]{};
      Index k = 0;
      for (; k + kSums <= stretch.count; k += kSums)
        for (Index j = 0; j < kSums; ++j) sums[j] += values[k + j];
      for (; k < stretch.count; ++k) sums[0] += values[k];
      for (const auto sum : sums) partial.sum += sum;
    } else if constexpr (kSkipNan) {
      partial.count = add_numbers(partial.sum, values, stretch.count);
    } else {
      partial.sum.add(values, stretch.count);
    }
    return partial;
  }

  template <class T>
  static void merge(Partial<T>& partial, const Partial<T>& next) {
    partial.count += next.count;
    if constexpr (std::is_integral_v<T>) {
      partial.sum += next.sum;
    } else {
      partial.sum.merge(next.sum);
    }
  }

  template <class T, int Rank>
  static auto finish(const Partial<T>& partial) {
    if constexpr (kWanted == Total::kCount) {
      return partial.count;
    } else if constexpr (kWanted == Total::kMean) {
      return partial.count == 0 ? std::numeric_limits<double>::quiet_NaN()
                                : rounded<double>(partial.sum) / static_cast<double>(partial.count);
    } else {
      return rounded<SumOf<T>>(partial.sum);
    }
  }

  template <class T, int Rank>
  static auto empty() {
    return finish<T, Rank>({});
  }

  template <class T>
  static T rounded(__int128_t sum) {
    return static_cast<T>(sum);
  }
  template <class T>
  static T rounded(const ExactSum& sum) {
    if constexpr (std::is_same_v<T, float>) {
      return sum.to_float();
    } else {
      return sum.to_double();
    }
  }
};

// Whether a reducer needs nothing of its values but their wrapping sum, in their own type.
template <class AnyReducer, class T>
inline constexpr bool kOnlyAdds = false;
template <bool kSkipNan, std::integral T>
inline constexpr bool kOnlyAdds<Totals<Total::kSum, kSkipNan>, T> = std::is_same_v<SumOf<T>, T>;

// The position of the first least or greatest value. -0 is less than +0, and a NaN beats every
// number or, if skipped, loses to every number.
Index extreme_position(ElementType type, const void* values, Index count, bool greatest,
                       bool skip_nan);

template <bool kGreatest, bool kSkipNan, bool kLocated>
struct Extreme : Reducer {
  template <class T>
  using Partial = Located<T, kMaxRank>;

  template <class T>
  static Partial<T> fold(const T* values, const Stretch& stretch) {
    static_assert(ElementValue<T>, "the body must return a float, a double or an integer");
    const Index position =
        extreme_position(element_type_of<T>, values, stretch.count, kGreatest, kSkipNan);
    Partial<T> best{values[position], stretch.at(position)};
    // In a list, the first of those that tie may have any index.
    for (Index k = position + 1; stretch.listed != nullptr && k < stretch.count; ++k)
      if (values[k] == best.value || is_nan(values[k])) merge<T>(best, {values[k], stretch.at(k)});
    return best;
  }

  template <class T>
  static void merge(Partial<T>& partial, const Partial<T>& next) {
    const auto both =
        partial.index < next.index ? std::array{partial, next} : std::array{next, partial};
    const std::array values{both[0].value, both[1].value};
    partial = both[extreme_position(element_type_of<T>, values.data(), 2, kGreatest, kSkipNan)];
  }

  template <class T, int Rank>
  static auto finish(const Partial<T>& partial) {
    if constexpr (kLocated) {
      return Located<T, Rank>{partial.value, narrow<Rank>(partial.index)};
    } else {
      return partial.value;
    }
  }
};

// A user's associative operator.
template <class Operator>
struct Custom : Reducer {
  static constexpr bool kOrdered = true;
  Operator combine;

  // An operator that gives a wider number than the body does is not cut down to the body's type.
  template <class T>
  static auto widened() {
    using Given = std::remove_cvref_t<std::invoke_result_t<const Operator&, const T&, const T&>>;
    if constexpr (std::is_arithmetic_v<T> && std::is_arithmetic_v<Given>) {
      return std::common_type<T, Given>{};
    } else {
      return std::type_identity<T>{};
    }
  }
  template <class T>
  using Partial = typename decltype(widened<T>())::type;

  template <class T>
  Partial<T> fold(const T* values, const Stretch& stretch) const {
    static_assert(Plain<T>, "the body must return numbers, or a plain struct of them");
    Partial<T> partial = values[0];
    for (Index k = 1; k < stretch.count; ++k) merge<T>(partial, values[k]);
    return partial;
  }

  template <class T>
  void merge(Partial<T>& partial, const Partial<T>& next) const {
    partial = combine(std::as_const(partial), next);
  }

  template <class T, int Rank>
  static Partial<T> finish(const Partial<T>& partial) {
    return partial;
  }
};

// Like std::tuple, but plain, so that it can travel.
template <class... T>
struct List {};
template <class Head, class... Tail>
struct List<Head, Tail...> {
  Head head;
  List<Tail...> tail;
};

inline List<> list_of() { return {}; }
template <class Head, class... Tail>
List<Head, Tail...> list_of(const Head& head, const Tail&... tail) {
  return {head, list_of(tail...)};
}

template <std::size_t I, class AnyList>
auto& item(AnyList& list) {
  if constexpr (I == 0) {
    return list.head;
  } else {
    return item<I - 1>(list.tail);
  }
}

// One reducer's values, side by side.
template <class AnyReducer, class T, bool = kOnlyAdds<AnyReducer, T>>
class Column {
 public:
  explicit Column(Index count)
      : space_(std::make_unique_for_overwrite<T[]>(count + kLine / sizeof(T))) {}

  // Numbers start at a cache line, so that no vector of them lies in two.
  T* data() {
    return space_.get() + -reinterpret_cast<std::uintptr_t>(space_.get()) % kLine / sizeof(T);
  }
  static void put(T* data, Index k, const T& value) { data[k] = value; }
  auto fold(const AnyReducer& reducer, const Stretch& stretch) {
    return reducer.fold(data(), stretch);
  }

 private:
  static constexpr std::size_t kLine = 64;
  std::unique_ptr<T[]> space_;
};

// These are added as they come.
template <class AnyReducer, class T>
class Column<AnyReducer, T, true> {
 public:
  explicit Column(Index /*count*/) {}

  T* data() { return &sum_; }
  static void put(T* sum, Index /*k*/, T value) {
    *sum = static_cast<T>(static_cast<std::uint64_t>(*sum) + value);
  }
  auto fold(const AnyReducer& reducer, const Stretch& /*stretch*/) {
    return reducer.fold(&sum_, {.count = 1});
  }

 private:
  T sum_ = 0;
};

// Several reducers in one pass. Each takes its own part of a tuple, or all take a single value.
template <class Indices, class... Reducers>
struct Several;

template <std::size_t... I, class... Reducers>
struct Several<std::index_sequence<I...>, Reducers...> : Reducer {
  static constexpr bool kOrdered = (Reducers::kOrdered || ...);
  List<Reducers...> reducers;

  template <std::size_t kPart, class T>
  static auto part(const T& value) {
    if constexpr (Product<T>) {
      static_assert(std::tuple_size_v<T> == sizeof...(I),
                    "the body must return one value for each operator");
      return std::get<kPart>(value);
    } else {
      return value;
    }
  }
  template <std::size_t kPart, class T>
  using Part = decltype(part<kPart>(std::declval<T>()));
  template <class T>
  using Partial = List<typename Reducers::template Partial<Part<I, T>>...>;

  // Each reducer's part of some tuples.
  template <class T>
  struct Columns {
    const T* values;
    Index count;
    std::tuple<Column<Reducers, Part<I, T>>...> parts{Column<Reducers, Part<I, T>>(count)...};

    template <int Bytes>
    static void run(Columns& columns) {
      fill(columns.values, columns.count, std::get<I>(columns.parts).data()...);
    }
    static void fill(const T* values, Index count, Part<I, T>* __restrict... parts) {
      for (Index k = 0; k < count; ++k)
        (Column<Reducers, Part<I, T>>::put(parts, k, part<I>(values[k])), ...);
    }
  };

  template <class T>
  Partial<T> fold(const T* values, const Stretch& stretch) const {
    if constexpr (Product<T>) {
      Columns<T> columns{values, stretch.count};
      Versions<Columns<T>, Columns<T>&>::kAll[vector_level()](columns);
      return list_of(std::get<I>(columns.parts).fold(item<I>(reducers), stretch)...);
    } else {
      return list_of(item<I>(reducers).fold(values, stretch)...);
    }
  }

  template <class T>
  void merge(Partial<T>& partial, const Partial<T>& next) const {
    (item<I>(reducers).template merge<Part<I, T>>(item<I>(partial), item<I>(next)), ...);
  }

  template <class T, int Rank>
  static auto finish(const Partial<T>& partial) {
    return std::make_tuple(Reducers::template finish<Part<I, T>, Rank>(item<I>(partial))...);
  }

  template <class T, int Rank>
  static auto empty() {
    return std::make_tuple(answer<Reducers, Part<I, T>, Rank>(nullptr)...);
  }
};

template <class Operator>
auto reducer_for(const Operator& given) {
  if constexpr (std::is_base_of_v<Reducer, Operator>) {
    return given;
  } else if constexpr (Product<Operator>) {
    return std::apply(
        [](const auto&... each) {
          return Several<std::index_sequence_for<decltype(each)...>,
                         decltype(reducer_for(each))...>{{}, list_of(reducer_for(each)...)};
        },
        given);
  } else {
    check_captures<Operator>();
    return Custom<Operator>{{}, given};
  }
}

}  // namespace detail

// A sum of integers has 64 bits. A floating-point sum has the body's type, and is exact, rounded
// once. A mean is a double: the exact sum divided by the count. Any NaN makes the answer NaN.
inline constexpr detail::Totals<detail::Total::kSum, false> sum;
inline constexpr detail::Totals<detail::Total::kMean, false> mean;
inline constexpr detail::Extreme<false, false, false> min;
inline constexpr detail::Extreme<true, false, false> max;
inline constexpr detail::Extreme<false, false, true> minloc;  // Gives a Located.
inline constexpr detail::Extreme<true, false, true> maxloc;

// The same, skipping NaN. If every value is NaN, nansum and nancount give 0 and the others NaN.
inline constexpr detail::Totals<detail::Total::kSum, true> nansum;
inline constexpr detail::Totals<detail::Total::kMean, true> nanmean;
inline constexpr detail::Totals<detail::Total::kCount, true> nancount;
inline constexpr detail::Extreme<false, true, false> nanmin;
inline constexpr detail::Extreme<true, true, false> nanmax;
inline constexpr detail::Extreme<false, true, true> nanminloc;
inline constexpr detail::Extreme<true, true, true> nanmaxloc;

}  // namespace tarn
