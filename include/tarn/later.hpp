// Reductions whose answers are wanted later, so that a deferred step can run several together.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "tarn/error.hpp"
#include "tarn/reduce.hpp"

namespace tarn {
namespace detail {

// Is given what run_loop() would return.
using TakePartial = std::function<void(const std::vector<std::byte>&)>;
// It keeps `take` until the loop has run, which is at once unless the step is deferred.
void run_loop_later(SourceLine source, const Kernel& kernel, const AnyDomain& domain,
                    std::vector<std::byte> packed, TakePartial take);
// Throws if this thread's deferred step has failed.
void await_deferred();

}  // namespace detail

// The answer of a reduction that may not have run yet. Copies share it.
template <class T>
class Later {
 public:
  explicit Later(std::shared_ptr<const std::optional<T>> answer) : answer_(std::move(answer)) {}

  // Waits for the step's loops, unless the answer has come. Other threads may call it only after
  // the step. It throws if the step was dropped before the reduction ran.
  const T& get() const {
    if (!*answer_) detail::await_deferred();
    if (!*answer_) throw Error("a reduction has no answer, as its deferred step was dropped");
    return **answer_;
  }

 private:
  std::shared_ptr<const std::optional<T>> answer_;
};

namespace detail {

template <int Rank, class Operator, class Body, class... Arguments>
requires(!kIsAlong<Operator>) auto reduce_later(const LoopOver<Rank>& loop, const Operator& given,
                                                const Body& body, const Arguments&... arguments) {
  check_captures<Body>();
  const auto reducer = reducer_for(given);
  using AnyReducer = std::remove_const_t<decltype(reducer)>;
  using State = Reduction<Rank, AnyReducer, Bound<Rank, Body, Arguments...>>;
  check_result<typename State::Value>();
  using Answer = decltype(State::answer_in({}));
  auto place = std::make_shared<std::optional<Answer>>();
  // Its count of owners must not change after the call, or else the program's state might have.
  Later<Answer> later(place);
  const LentArguments<Arguments...> lent(arguments...);
  run_loop_later(loop.source, State::kKernel, loop.domain.erased(),
                 packed(reducer, body, arguments...),
                 [place = std::move(place)](const std::vector<std::byte>& bytes) {
                   place->emplace(State::answer_in(bytes));
                 });
  return later;
}

}  // namespace detail

// reduce_later(domain, operator, body, arguments...) is reduce(), but gives a Later. In a deferred
// step it returns at once, unless the operator is your own function. Anywhere else it runs at once.
template <class... Rest>
auto reduce_later(const detail::LoopOver<1>& domain, const Rest&... rest) {
  return detail::reduce_later(domain, rest...);
}
template <class... Rest>
auto reduce_later(const detail::LoopOver<2>& domain, const Rest&... rest) {
  return detail::reduce_later(domain, rest...);
}
template <class... Rest>
auto reduce_later(const detail::LoopOver<3>& domain, const Rest&... rest) {
  return detail::reduce_later(domain, rest...);
}
template <class... Rest>
auto reduce_later(const detail::LoopOver<4>& domain, const Rest&... rest) {
  return detail::reduce_later(domain, rest...);
}

}  // namespace tarn
