#include "native/calls.hpp"

#include <unistd.h>

#include <future>
#include <set>
#include <thread>

#include "caller/library/transient_arrays.hpp"
#include "native/binding/conversions.hpp"
#include "tarn/error.hpp"

namespace tarn::python {
namespace {

using namespace std::chrono_literals;

struct Call {
  Effect effect = Effect::kReads;
  std::function<void()> work;
  std::shared_future<void> done;
  std::atomic<bool> is_abandoned = false;
  std::optional<CallName> unknown;  // If it ended in OutcomeUnknown.
};

thread_local const Call* current = nullptr;

// The GIL guards it. It is never destroyed, as its calls may outlast the interpreter.
std::vector<std::unique_ptr<Call>>& abandoned() {
  static auto* const kCalls = new std::vector<std::unique_ptr<Call>>;
  return *kCalls;
}

// Likewise.
std::set<CallName>& unsettled() {
  static auto* const kIds = new std::set<CallName>;
  return *kIds;
}

void await(const std::shared_future<void>& done) {
  while (true) {
    // Not by a guard: at exit, taking the GIL ends a daemon thread by unwinding it, which
    // a destructor would turn into an abort.
    PyThreadState* state = PyEval_SaveThread();
    const bool is_done = done.wait_for(10ms) == std::future_status::ready;
    PyEval_RestoreThread(state);
    if (is_done) return;
    if (PyErr_CheckSignals() != 0) throw Raised();
  }
}

// Forgets the abandoned calls that have ended, but for the IDs of writes that may yet be applied.
void collect_abandoned() {
  std::vector<std::unique_ptr<Call>> finished;  // Destroying them may run Python code.
  for (std::unique_ptr<Call>& call : abandoned()) {
    if (call->done.wait_for(0s) != std::future_status::ready) continue;
    if (call->unknown) unsettled().insert(*call->unknown);
    finished.push_back(std::move(call));
  }
  std::erase(abandoned(), nullptr);
}

void await_abandoned_writes() {
  std::vector<std::shared_future<void>> writes;
  for (const std::unique_ptr<Call>& call : abandoned())
    if (call->effect == Effect::kWrites) writes.push_back(call->done);
  for (const auto& write : writes) await(write);
  collect_abandoned();
}

void settle_interrupted(const CallName& id) {
  try {
    settle(id);
  } catch (const Error& error) {
    throw Error(
        std::string("this call was not made, as an interrupted write may yet be applied: ") +
        error.what());
  }
}

void refuse_after_fork() {
  static const pid_t kOwner = getpid();
  if (getpid() != kOwner)
    throw Error(
        "Tarn can't be used after a fork, as its connection stays with the parent. Use "
        "multiprocessing's \"spawn\" method");
}

std::unique_ptr<Call> start_on_a_thread(Effect effect, std::function<void()> work) {
  auto call = std::make_unique<Call>();
  call->effect = effect;
  call->work = std::move(work);
  std::packaged_task<void()> task([running = call.get()] {
    current = running;
    library::heed_interruption(running->is_abandoned);
    try {
      running->work();
    } catch (const OutcomeUnknown& error) {
      running->unknown = error.id();
      throw;
    }
  });
  call->done = task.get_future();
  std::thread(std::move(task)).detach();
  return call;
}

void run_on_a_thread(Effect effect, std::function<void()> work) {
  std::unique_ptr<Call> call = start_on_a_thread(effect, std::move(work));
  try {
    await(call->done);
  } catch (const Raised&) {
    call->is_abandoned = true;
    abandoned().push_back(std::move(call));
    throw;
  } catch (...) {
    static_cast<void>(call.release());  // This thread is being ended, and the work goes on.
    throw;
  }
  call->done.get();
}

}  // namespace

Memory::Memory(const Object& buffer, bool writable) {
  auto view = std::make_unique<Py_buffer>();
  if (PyObject_GetBuffer(buffer.get(), view.get(),
                         PyBUF_C_CONTIGUOUS | (writable ? PyBUF_WRITABLE : 0)) != 0)
    throw Raised();
  bytes_ = {static_cast<std::byte*>(view->buf), static_cast<std::size_t>(view->len)};
  view_.reset(view.release(), [](Py_buffer* held) {
    if (Py_IsInitialized() != 0) PyBuffer_Release(held);
    delete held;
  });
}

void run(Effect effect, std::function<void()> work) {
  refuse_after_fork();
  await_abandoned_writes();
  while (!unsettled().empty()) {
    const CallName id = *unsettled().begin();
    run_on_a_thread(Effect::kReads, [id] { settle_interrupted(id); });
    unsettled().erase(id);
  }
  run_on_a_thread(effect, std::move(work));
}

void run_unawaited(std::function<void()> work) {
  refuse_after_fork();
  abandoned().push_back(start_on_a_thread(Effect::kWrites, std::move(work)));
}

bool is_handling_ctrl_c() {
  const Object handled = items_of(call_python(Object::imported("sys").attribute("exc_info"))).at(0);
  return PyErr_GivenExceptionMatches(handled.get(), PyExc_KeyboardInterrupt) != 0;
}

void linger_for_abandoned() {
  const auto end = std::chrono::steady_clock::now() + 2s;
  for (const std::unique_ptr<Call>& call : abandoned())
    if (call->effect == Effect::kWrites) call->done.wait_until(end);
}

void stop_if_abandoned() {
  if (current->is_abandoned) throw Error("interrupted");
}

}  // namespace tarn::python
