// The threads that bodies start.
//
// They may use their body's locals. If its fiber stops while they run, they are stranded, and its
// stack must not be used again. So the worker then starts no other fiber, and is replaced.
#pragma once

#include <absl/functional/function_ref.h>
#include <pthread.h>

#include <optional>
#include <string>

#include "process_state/ambient/descriptors.hpp"

namespace tarn::ambient {

// Threads that run bodies have this name, and those that they start inherit it.
inline constexpr const char* kThreadName = "tarn-bodies";

// On a thread that runs bodies.

void note_runs_bodies();
// Whether a thread that it started has refused to go on, and why.
bool has_thread_refusal();
std::optional<std::string> take_thread_refusal();
// Its fiber has stopped in mid-iteration. Returns whether any thread that it started still runs.
bool strand_threads();

// On any thread.

// Starts a thread for a body with `create`, which is pthread_create.
using ThreadMain = void* (*)(void*);
int start_bodys_thread(ThreadMain main, void* argument,
                       absl::FunctionRef<int(ThreadMain, void*)> create);
// Whether a body started the calling thread.
bool is_bodys_thread();
// For one that was started so, the thread that runs its body. Async-signal-safe.
std::optional<pthread_t> starter();
// For one that was started so, its body's. Otherwise null.
Descriptors* inherited_descriptors();
// From such a thread: fails the iteration that its starter is running.
void refuse_from_bodys_thread(std::string cause);
// The same, or the iteration of this thread, for a system call that it was refused.
// Async-signal-safe.
void note_refused_call(int number);
// From a thread that has crashed, or will do nothing more for its body. Async-signal-safe.
void stop_counting_thread();

// In the caller: whether the program has started a thread for itself.
void note_callers_thread();
bool has_callers_threads();

// In the caller: it lives while a serial loop runs there, which one does at a time. The threads
// that its body starts are the body's until then, and the program's afterwards.
class LoopInCaller {
 public:
  LoopInCaller();
  LoopInCaller(const LoopInCaller&) = delete;
  ~LoopInCaller();

  using ExitHook = void (*)(int code);
  // If it is set, exit() calls it first, and it may not return.
  static constinit inline thread_local ExitHook before_exit = nullptr;

  static bool is_running();
  static bool has_started_this_thread();
  // As start_bodys_thread().
  static int start_thread(ThreadMain main, void* argument,
                          absl::FunctionRef<int(ThreadMain, void*)> create);
};

// A fiber has stopped within an OpenMP region or with a library's lock. No body can run here again.
void spoil_worker();
bool is_worker_spoilt();

// Async-signal-safe. In a worker that is spoilt, it always holds.
bool has_stranded_threads();
// While no body runs: forgets them if they have all ended, and returns whether so.
bool forget_stranded_threads();

}  // namespace tarn::ambient
