// Reductions over a whole domain, or along some of its axes.
#pragma once

#include <algorithm>
#include <array>
#include <concepts>

#include "tarn/array.hpp"
#include "tarn/detail/axes.hpp"
#include "tarn/detail/one_nan.hpp"
#include "tarn/loops.hpp"
#include "tarn/reducers.hpp"

namespace tarn {
namespace detail {

template <int Rank, class AnyReducer, class BoundBody>
struct Reduction {
  using Value = decltype(std::declval<BoundBody>()(Point<Rank>{}));
  using Partial = typename AnyReducer::template Partial<Value>;
  static_assert(std::is_trivially_destructible_v<Value>,
                "the body must return numbers, or a tuple or plain struct of them");

  AnyReducer reducer;
  BoundBody body;

  static Reduction unpacked(const std::byte*& in) {
    return {unpack<AnyReducer>(in), BoundBody::unpacked(in)};
  }
  [[TARN_FLATTENED]] Value operator()(const Point<Rank>& index) const { return body(index); }

  static void fold(const void* state, const void* values, const Stretch& stretch,
                   std::vector<std::byte>& out) {
    const Partial partial = static_cast<const Reduction*>(state)->reducer.fold(
        static_cast<const Value*>(values), stretch);
    const auto bytes = std::as_bytes(std::span(&partial, 1));
    out.assign(bytes.begin(), bytes.end());
  }

  static Partial partial_at(const std::byte* in) {
    BytesOf<Partial> bytes;
    std::memcpy(bytes.data(), in, sizeof bytes);
    return std::bit_cast<Partial>(bytes);
  }

  // Of what run_loop() has returned.
  static auto answer_in(const std::vector<std::byte>& bytes) {
    if (bytes.empty()) return answer<AnyReducer, Value, Rank>(nullptr);
    const Partial partial = partial_at(bytes.data());
    return with_one_nan(answer<AnyReducer, Value, Rank>(&partial));
  }

  static void add_answer(const std::vector<std::byte>& bytes, std::vector<std::byte>& bits) {
    add_bits_of(answer_in(bytes), bits);
  }

  static void merge(const void* state, std::vector<std::byte>& into,
                    std::span<const std::byte> next) {
    Partial partial = partial_at(into.data());
    static_cast<const Reduction*>(state)->reducer.template merge<Value>(partial,
                                                                        partial_at(next.data()));
    std::memcpy(into.data(), &partial, sizeof partial);
  }

  // Nothing shows that a user's operator is pure.
  static constexpr const flat::Rows* kFlat = [] {
    if constexpr (AnyReducer::kOrdered)
      return nullptr;
    else
      return flat::kRowsOf<Rank, Reduction, Value>;
  }();
  static constexpr Kernel kKernel{.load = load<Reduction>,
                                  .unload = unload<Reduction>,
                                  .run_row = run_row<Rank, Reduction, Value>,
                                  .run_records = run_records<Rank, Reduction, Value>,
                                  .run_dense_row = dense::run_row<Rank, Reduction, Value>,
                                  .run_wide_row = dense::run_wide_row<Rank, Reduction, Value>,
                                  .stages = staged::kStagesOf<Rank, Reduction, Value>,
                                  .flat = kFlat,
                                  .is_read_only = true,
                                  .value_size = sizeof(Value),
                                  .ordered = AnyReducer::kOrdered,
                                  .fold = fold,
                                  .merge = merge,
                                  .add_answer = add_answer};
};

template <int Count, class T>
struct Along {
  std::array<int, Count> axes;
  T into;
};

template <class T>
inline constexpr bool kIsAlong = false;
template <int Count, class T>
inline constexpr bool kIsAlong<Along<Count, T>> = true;

template <int Rank, class Operator, class Body, class... Arguments>
requires(!kIsAlong<Operator>) auto reduce(const LoopOver<Rank>& loop, const Operator& given,
                                          const Body& body, const Arguments&... arguments) {
  check_captures<Body>();
  const auto reducer = reducer_for(given);
  using AnyReducer = std::remove_const_t<decltype(reducer)>;
  using State = Reduction<Rank, AnyReducer, Bound<Rank, Body, Arguments...>>;
  check_result<typename State::Value>();
  const LentArguments<Arguments...> lent(arguments...);
  return State::answer_in(run_loop("reduce", loop.source, State::kKernel, loop.domain.erased(),
                                   packed(reducer, body, arguments...)));
}

template <int Rank, int Count, class T, int Kept, class Operator, class Body, class... Arguments>
void reduce(const LoopOver<Rank>& loop, const Along<Count, Array<T, Kept>>& along,
            const Operator& given, const Body& body, const Arguments&... arguments) {
  static_assert(Count + Kept == Rank, "the result must have one axis for each that is not reduced");
  reduce_along<T>(loop, along.axes, along.into.slot(), along.into.domain().erased(), given, body,
                  arguments...);
}

}  // namespace detail

// Names the axes to reduce, counted from 0, and the array that takes the results. Its extents are
// those of the other axes, in order.
template <class T, int Kept, std::integral... Axes>
detail::Along<sizeof...(Axes), Array<T, Kept>> along(const Array<T, Kept>& into, Axes... axes) {
  return {{static_cast<int>(axes)...}, into};
}

// reduce(domain, operator, body, arguments...) combines `body(index..., arguments...)` over every
// index, and gives the same bits in every run. In other ways it is a forall. The operator is one of
// these:
//   - one from reducers.hpp, such as tarn::sum;
//   - an associative function of two values, applied in a row-major order fixed by index alone;
//   - a std::tuple of operators, which gives a tuple of answers in one pass. The body returns a
//     tuple with a value for each, or a single value for all.
//
// reduce(domain, along(result, axes...), operator, body, arguments...) combines along those axes
// only.
template <class... Rest>
auto reduce(const detail::LoopOver<1>& domain, const Rest&... rest) {
  return detail::reduce(domain, rest...);
}
template <class... Rest>
auto reduce(const detail::LoopOver<2>& domain, const Rest&... rest) {
  return detail::reduce(domain, rest...);
}
template <class... Rest>
auto reduce(const detail::LoopOver<3>& domain, const Rest&... rest) {
  return detail::reduce(domain, rest...);
}
template <class... Rest>
auto reduce(const detail::LoopOver<4>& domain, const Rest&... rest) {
  return detail::reduce(domain, rest...);
}

}  // namespace tarn
