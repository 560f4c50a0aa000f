// Coroutines, so that a simulated caller reads like the blocking program that it stands for.
//
// g++ 12 destroys some temporaries of a co_await expression twice. Name aggregates first, and let
// lambdas there capture only by reference.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "base/scheduler.hpp"
#include "base/status.hpp"

namespace tarn::sim {

// Starts when it is awaited, or by start(). Destroying it abandons it, with all that it awaits.
template <class T = Status>
class [[nodiscard]] Routine {
 public:
  struct promise_type;  // NOLINT(readability-identifier-naming): the language names it.
  using Handle = std::coroutine_handle<promise_type>;

  struct ResumeAwaiter : std::suspend_always {
    std::coroutine_handle<> await_suspend(Handle ended) const noexcept {
      return ended.promise().awaiter;
    }
  };
  struct promise_type {  // NOLINT(readability-identifier-naming)
    std::optional<T> value;
    std::coroutine_handle<> awaiter = std::noop_coroutine();

    Routine get_return_object() { return Routine(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    ResumeAwaiter final_suspend() noexcept { return {}; }
    void return_value(T result) { value.emplace(std::move(result)); }
    void unhandled_exception() { std::terminate(); }
  };

  Routine(Routine&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  ~Routine() {
    if (handle_) handle_.destroy();
  }

  void start() { handle_.resume(); }
  bool ended() const { return handle_.done(); }

  bool await_ready() const { return false; }
  Handle await_suspend(std::coroutine_handle<> awaiter) {
    handle_.promise().awaiter = awaiter;
    return handle_;
  }
  T await_resume() { return std::move(*handle_.promise().value); }

 private:
  explicit Routine(Handle handle) : handle_(handle) {}

  Handle handle_;
};

template <class T, class Begin>
struct Completion {
  Begin begin;
  std::optional<Result<T>> result;

  bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> awaiter) {
    begin(Done<T>([this, awaiter](Result<T> value) {
      result.emplace(std::move(value));
      awaiter.resume();
    }));
  }
  Result<T> await_resume() { return std::move(*result); }
};

// Calls `begin` with a Done<T>, and gives what that is called with.
template <class T = Nothing, class Begin>
Routine<Result<T>> until(Begin begin) {
  Completion<T, Begin> completion{begin, std::nullopt};
  co_return co_await completion;
}

inline Routine<Result<Nothing>> sleep(Scheduler& scheduler, Duration span) {
  return until(
      [&scheduler, span](Done<> done) { scheduler.after(span, [done] { done(Nothing{}); }); });
}

}  // namespace tarn::sim
