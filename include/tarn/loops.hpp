// Parallel loops, and calls that go to their data.
#pragma once

#include <tuple>
#include <type_traits>

#include "tarn/detail/kernel.hpp"
#include "tarn/detail/pointer_members.hpp"
#include "tarn/detail/records.hpp"
#include "tarn/detail/unchanged.hpp"
#include "tarn/detail/vectors.hpp"
#include "tarn/domain.hpp"

namespace tarn {
namespace detail {

template <int Rank, class State>
inline constexpr Kernel kLoopKernel{.load = load<State>,
                                    .unload = unload<State>,
                                    .run_row = run_row<Rank, State, void>,
                                    .run_records = run_records<Rank, State, void>,
                                    .run_dense_row = dense::run_row<Rank, State, void>,
                                    .stages = staged::kStagesOf<Rank, State, void>,
                                    .flat = flat::kRowsOf<Rank, State, void>,
                                    .is_read_only = true};

template <int Rank, class Body, class... Arguments>
void forall(const LoopOver<Rank>& loop, const Body& body, const Arguments&... arguments) {
  check_captures<Body>();
  const LentArguments<Arguments...> lent(arguments...);
  run_loop("forall", loop.source, kLoopKernel<Rank, Bound<Rank, Body, Arguments...>>,
           loop.domain.erased(), packed(body, arguments...));
}

// Every `on` runs this one copy of its body, shipped or not. The body's copy is local, so the
// compiler may keep what it captured in registers.
template <class Body, class... Arguments>
[[gnu::noinline, gnu::noclone, TARN_INLINES_ALL]] auto call_here(const Body& body,
                                                                 const Arguments&... arguments) {
  begin_version<Version::kGeneral>();
  const Body local = body;
  return value_of(local, arguments...);
}

// Unpacks a call, makes it with `call(body, arguments...)`, and packs its result.
template <class Body, class... Arguments, class Call>
[[TARN_FLATTENED]] inline void answer_call(const std::byte* in, Call call) {
  const auto body = unpack<Body>(in);
  const auto bound = [&](const Arguments&... arguments) { return call(body, arguments...); };
  const std::byte* const packed_arguments = in;
  auto arguments = unpack<std::tuple<Arguments...>>(in);
  copy_packed_padding(arguments, packed_arguments);
  if constexpr (std::is_void_v<decltype(std::apply(bound, arguments))>) {
    std::apply(bound, arguments);
    expect_as_packed(arguments, packed_arguments);
    result_space(0);
  } else {
    const auto result = std::apply(bound, arguments);
    expect_as_packed(arguments, packed_arguments);
    pack_into(result_space(packed_size(result)), result);
  }
}

template <class Body, std::size_t... kPlaces, class... Arguments>
auto call_with_lent(const Body& body, std::index_sequence<kPlaces...> /*places*/,
                    const Arguments&... copies) {
  return call_here(body, lent_or<kPlaces>(copies)...);
}

template <class Body, class... Arguments>
void call_packed(const std::byte* in) {
  answer_call<Body, Arguments...>(in, [](const Body& body, const Arguments&... copies) {
    return call_with_lent(body, std::index_sequence_for<Arguments...>{}, copies...);
  });
}

template <class Body, class... Arguments>
struct InWindow {
  [[TARN_FLATTENED]] static void answer(const std::byte* in) {
    answer_call<Body, Arguments...>(in, [](const auto&... call) { return value_of(call...); });
  }
  [[TARN_FLATTENED]] static void call_and_ignore(const std::byte* in) {
    const auto body = unpack<Body>(in);
    std::apply([&](const Arguments&... arguments) { value_of(body, arguments...); },
               unpack<std::tuple<Arguments...>>(in));
  }

  [[TARN_INLINES_ALL]] static void windowed(const std::byte* in) {
    begin_version<Version::kWindowed>();
    if (in != nullptr) return answer(in);
    examine_window();
    asm volatile("");  // Keeps this frame on the stack to be examined.
  }
  [[TARN_INLINES_ALL, TARN_MIDDLE_TARGET]] static void traced(const std::byte* in) {
    begin_version<Version::kTraced>();
    if (!is_in(Version::kTraced)) leave_window();
    call_and_ignore(in);
  }
  [[TARN_INLINES_ALL, TARN_MIDDLE_TARGET]] static void unchecked(const std::byte* in) {
    begin_version<Version::kUnchecked>();
    answer(in);
  }
  [[TARN_INLINES_ALL]] static void prove_pure(const std::byte* in) {
    begin_version<Version::kUnchecked>();
    if (context.window.guard_page.at<bool>(0)) call_and_ignore(in);
  }

  static constexpr WindowCalls kCalls{windowed, traced, unchecked, prove_pure};
};

template <class Body, class... Arguments>
using ResultOf = decltype(value_of(std::declval<Body>(), std::declval<Arguments>()...));

template <class Body, class... Arguments>
inline constexpr Kernel kCallKernel{
    .add_answer = add_bits_of_packed<ResultOf<Body, Arguments...>>,
    .answer_may_be_unset = has_struct<ResultOf<Body, Arguments...>>(),
    .call = call_packed<Body, Arguments...>,
    .in_window = [] {
      if constexpr (!TARN_ONE_VERSION && (Plain<Arguments> && ...))
        return &InWindow<Body, Arguments...>::kCalls;
      else
        return nullptr;
    }()};

template <class Result>
Result unpack_result([[maybe_unused]] const std::byte* in) {
  if constexpr (!std::is_void_v<Result>) return unpack<Result>(in);
}

struct LocalCall {
  ~LocalCall() { end_call(); }
};

// Out of line, because an iteration can be sent to its data only if its frame has no handler.
template <class Body, class... Arguments>
[[gnu::noinline]] auto call_and_end(const Body& body, const Arguments&... arguments) {
  try {
    const LocalCall call;
    return call_here(body, arguments...);
  } catch (...) {
    fail_call();
    throw;
  }
}

template <class Result, class Body, class... Arguments>
[[TARN_FLATTENED]] inline Result call_in_stage(const Anchor& element, const Body& body,
                                               const Arguments&... arguments) {
  constexpr std::size_t kSize = (sizeof(Body) + ... + sizeof(Arguments));
  constexpr std::size_t kLargest = 1024;
  using Given = std::conditional_t<std::is_void_v<Result>, int, Result>;
  constexpr bool kIsSmall =
      (Plain<Given> && ... && Plain<Arguments>)&&kSize <= kLargest && sizeof(Given) <= kLargest;
  const staged::CallSite site{&kCallKernel<Body, Arguments...>, element.source.file,
                              element.source.line, kIsSmall ? kSize : 0};
  const staged::Count outer = staged::begin_call(element.slot, element.index);
  if constexpr (std::is_void_v<Result>) {
    value_of(body, arguments...);
    staged::end_call(outer, site);
  } else {
    Result result = value_of(body, arguments...);
    staged::end_call(outer, site);
    return result;
  }
}

template <class Result, class Body, class... Arguments>
[[gnu::noinline]] Result call_from_caller(const Kernel& kernel, const Anchor& element,
                                          const Body& body, const Arguments&... arguments) {
  const LentArguments<Arguments...> lent(arguments...);
  const std::vector<std::byte> result = run_call(kernel, element, packed(body, arguments...));
  return unpack_result<Result>(result.data());
}

}  // namespace detail

// Runs `body(index..., arguments...)` for every index, in parallel across the cluster.
//
// Reads see one snapshot, and the iteration's own writes. When forall returns all writes are saved,
// and when it throws none are (but see error.hpp). Of two iterations that assign one element,
// the later in row-major order wins. The body captures by value and may run more than once.
template <class Body, class... Arguments>
void forall(const detail::LoopOver<1>& domain, Body body, const Arguments&... arguments) {
  detail::forall(domain, body, arguments...);
}
template <class Body, class... Arguments>
void forall(const detail::LoopOver<2>& domain, Body body, const Arguments&... arguments) {
  detail::forall(domain, body, arguments...);
}
template <class Body, class... Arguments>
void forall(const detail::LoopOver<3>& domain, Body body, const Arguments&... arguments) {
  detail::forall(domain, body, arguments...);
}
template <class Body, class... Arguments>
void forall(const detail::LoopOver<4>& domain, Body body, const Arguments&... arguments) {
  detail::forall(domain, body, arguments...);
}

// Returns `body(arguments...)`. `element` names the data that the call is about, and the runtime
// either ships the call there or fetches the data; the result is the same.
//
// Outside a body it is a loop of one iteration: atomic, and applied exactly once. Inside one it is
// a plain call, except that an exception which leaves it fails the loop.
template <class Body, class... Arguments>
auto on(const detail::Anchor& element, Body body, const Arguments&... arguments) {
  detail::check_captures<Body>();
  using Result = decltype(detail::value_of(body, arguments...));
  detail::check_result<Result>();
  if (is_in(detail::Version::kFlat)) {
    detail::flat::expect_anchor(element.slot, element.is_inside);
    return detail::value_of(body, arguments...);
  }
  if (is_in(detail::Version::kStaged))
    return detail::call_in_stage<Result>(element, body, arguments...);
  const detail::Kernel& kernel = detail::kCallKernel<Body, Arguments...>;
  if (!detail::context.in_body) [[unlikely]]
    return detail::call_from_caller<Result>(kernel, element, body, arguments...);

  if (std::byte* space =
          detail::place_call(kernel, element, detail::packed_size(body, arguments...))) {
    detail::pack_into(space, body, arguments...);
    return detail::unpack_result<Result>(detail::ship_call());
  }
  return detail::call_and_end(body, arguments...);
}

}  // namespace tarn
