#include "process_state/ambient/threads.hpp"

#include <sys/prctl.h>

#include <array>
#include <atomic>
#include <memory>
#include <utility>

#include "node/refusals.hpp"
#include "tarn/detail/seen_nans.hpp"

namespace tarn::ambient {
namespace {

constexpr int kNoCall = -1;

struct Refusal {
  std::atomic<std::string*> cause = nullptr;
  std::atomic<int> call = kNoCall;

  bool is_set() const { return cause != nullptr || call != kNoCall; }
  std::optional<std::string> take() {
    const std::unique_ptr<std::string> text{cause.exchange(nullptr)};
    const int number = call.exchange(kNoCall);
    if (text) return std::move(*text);
    if (number == kNoCall) return std::nullopt;
    return "the body made " + node::describe_refused_call(number) + ". Leave it to main";
  }
};

// A thread that runs bodies, as those that they start see it.
struct Starter {
  pthread_t thread{};
  Refusal refusal;  // Left here, so that the right iteration fails.
  std::atomic<int> running = 0;
};

struct Start {
  ThreadMain main;
  void* argument;
  Starter* starter;
  Descriptors* descriptors;
};

constinit Refusal anyones_refusal;  // From a thread whose starter is not known.
constinit std::atomic<int> all_running = 0;
constinit std::atomic<bool> any_stranded = false;
constinit std::atomic<bool> caller_has_threads = false;
constinit std::atomic<bool> is_spoilt = false;

[[gnu::tls_model("initial-exec")]] constinit thread_local bool runs_bodies = false;
[[gnu::tls_model("initial-exec")]] constinit thread_local Starter as_starter;
// Null unless a body started this thread.
[[gnu::tls_model("initial-exec")]] constinit thread_local const Start* own_start = nullptr;
[[gnu::tls_model("initial-exec")]] constinit thread_local bool is_counted = true;

Refusal& refusal_of_this_thread() {
  if (own_start != nullptr) return own_start->starter->refusal;
  return runs_bodies ? as_starter.refusal : anyones_refusal;
}

void count_running(Starter& starter, int change) {
  starter.running += change;
  all_running += change;
}

// ThreadSanitizer sets a thread up inside `main`, so nothing that it checks may run before that.
[[gnu::no_sanitize_thread]] void* run_started(void* start) {
  struct Owner {
    ~Owner() {
      stop_counting_thread();
      delete std::exchange(own_start, nullptr);
    }
  } const owner;
  own_start = static_cast<const Start*>(start);
  detail::seen_nans = detail::SeenNans::kAsOne;
  return own_start->main(own_start->argument);
}

// It counts their beginnings and their ends, so it is odd while one runs.
constinit std::atomic<std::uint64_t> loop_in_caller = 0;
[[gnu::tls_model("initial-exec")]] constinit thread_local std::uint64_t started_in_loop = 0;

struct StartInLoop {
  ThreadMain main;
  void* argument;
  std::uint64_t loop;
};

[[gnu::no_sanitize_thread]] void* run_started_in_loop(void* given) {
  const struct Owner {
    const StartInLoop* start;
    ~Owner() { delete start; }
  } owner{static_cast<const StartInLoop*>(given)};
  started_in_loop = owner.start->loop;
  return owner.start->main(owner.start->argument);
}

}  // namespace

void note_runs_bodies() {
  runs_bodies = true;
  detail::seen_nans = detail::SeenNans::kAsOne;
}

bool has_thread_refusal() { return as_starter.refusal.is_set() || anyones_refusal.is_set(); }

std::optional<std::string> take_thread_refusal() {
  const std::optional<std::string> own = as_starter.refusal.take();
  const std::optional<std::string> anyones = anyones_refusal.take();
  return own ? own : anyones;
}

bool strand_threads() {
  if (as_starter.running == 0) return false;
  any_stranded = true;
  return true;
}

int start_bodys_thread(ThreadMain main, void* argument,
                       absl::FunctionRef<int(ThreadMain, void*)> create) {
  if (as_starter.thread == pthread_t{}) as_starter.thread = pthread_self();
  Starter& starter = own_start != nullptr ? *own_start->starter : as_starter;
  auto* const start = new Start{main, argument, &starter, Descriptors::current()};
  count_running(starter, 1);
  const int error = create(run_started, start);
  if (error != 0) {
    count_running(starter, -1);
    delete start;
  }
  return error;
}

bool is_bodys_thread() {
  std::array<char, 16> name{};
  return !runs_bodies && prctl(PR_GET_NAME, name.data()) == 0 &&
         std::string_view(name.data()) == kThreadName;
}

std::optional<pthread_t> starter() {
  return own_start != nullptr ? std::optional(own_start->starter->thread) : std::nullopt;
}

Descriptors* inherited_descriptors() {
  return own_start != nullptr ? own_start->descriptors : nullptr;
}

void refuse_from_bodys_thread(std::string cause) {
  delete refusal_of_this_thread().cause.exchange(new std::string(std::move(cause)));
}

void note_refused_call(int number) {
  int none = kNoCall;
  refusal_of_this_thread().call.compare_exchange_strong(none, number);
}

void stop_counting_thread() {
  if (own_start != nullptr && std::exchange(is_counted, false))
    count_running(*own_start->starter, -1);
}

LoopInCaller::LoopInCaller() { ++loop_in_caller; }

LoopInCaller::~LoopInCaller() { ++loop_in_caller; }

bool LoopInCaller::is_running() { return loop_in_caller % 2 == 1; }

bool LoopInCaller::has_started_this_thread() {
  return started_in_loop != 0 && started_in_loop == loop_in_caller;
}

int LoopInCaller::start_thread(ThreadMain main, void* argument,
                               absl::FunctionRef<int(ThreadMain, void*)> create) {
  auto* const start = new StartInLoop{main, argument, loop_in_caller};
  const int error = create(run_started_in_loop, start);
  if (error != 0) delete start;
  return error;
}

void note_callers_thread() { caller_has_threads = true; }

bool has_callers_threads() { return caller_has_threads; }

void spoil_worker() { is_spoilt = true; }

bool is_worker_spoilt() { return is_spoilt; }

bool has_stranded_threads() { return any_stranded || is_spoilt; }

bool forget_stranded_threads() {
  if (all_running == 0) any_stranded = false;
  return !any_stranded;
}

}  // namespace tarn::ambient
