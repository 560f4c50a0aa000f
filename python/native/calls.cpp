#include "native/calls.hpp"

#include <unistd.h>

#include <future>
#include <thread>

#include "tarn/error.hpp"

namespace tarn::python {
namespace {

namespace py = pybind11;
using namespace std::chrono_literals;

struct Call {
  Effect effect = Effect::kReads;
  std::function<void()> work;
  std::shared_future<void> done;
  std::atomic<bool> is_abandoned = false;
};

thread_local const Call* current = nullptr;

// The GIL guards it. It is never destroyed, as its calls may outlast the interpreter.
std::vector<std::unique_ptr<Call>>& abandoned() {
  static auto* const kCalls = new std::vector<std::unique_ptr<Call>>;
  return *kCalls;
}

void await(const std::shared_future<void>& done) {
  while (true) {
    // Not gil_scoped_release: at exit, taking the GIL ends a daemon thread by unwinding it, which
    // a destructor would turn into an abort.
    PyThreadState* state = PyEval_SaveThread();
    const bool is_done = done.wait_for(50ms) == std::future_status::ready;
    PyEval_RestoreThread(state);
    if (is_done) return;
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
  }
}

void await_abandoned_writes() {
  std::vector<std::unique_ptr<Call>> finished;  // Destroying them may run Python code.
  std::vector<std::shared_future<void>> writes;
  for (std::unique_ptr<Call>& call : abandoned()) {
    if (call->done.wait_for(0s) == std::future_status::ready) {
      finished.push_back(std::move(call));
    } else if (call->effect == Effect::kWrites) {
      writes.push_back(call->done);
    }
  }
  std::erase(abandoned(), nullptr);
  for (const auto& write : writes) await(write);
}

void refuse_after_fork() {
  static const pid_t kOwner = getpid();
  if (getpid() != kOwner)
    throw Error(
        "Tarn can't be used after a fork, as its connection stays with the parent. Use "
        "multiprocessing's \"spawn\" method");
}

}  // namespace

Memory::Memory(const py::buffer& buffer, bool writable) {
  auto view = std::make_unique<Py_buffer>();
  if (PyObject_GetBuffer(buffer.ptr(), view.get(),
                         PyBUF_C_CONTIGUOUS | (writable ? PyBUF_WRITABLE : 0)) != 0)
    throw py::error_already_set();
  bytes_ = {static_cast<std::byte*>(view->buf), static_cast<std::size_t>(view->len)};
  view_.reset(view.release(), [](Py_buffer* held) {
    if (Py_IsInitialized() != 0) PyBuffer_Release(held);
    delete held;
  });
}

void run(Effect effect, std::function<void()> work) {
  refuse_after_fork();
  await_abandoned_writes();
  auto call = std::make_unique<Call>();
  call->effect = effect;
  call->work = std::move(work);
  std::packaged_task<void()> task([running = call.get()] {
    current = running;
    running->work();
  });
  call->done = task.get_future();
  std::thread(std::move(task)).detach();
  try {
    await(call->done);
  } catch (const py::error_already_set&) {
    call->is_abandoned = true;
    abandoned().push_back(std::move(call));
    throw;
  } catch (...) {
    static_cast<void>(call.release());  // This thread is being ended, and the work goes on.
    throw;
  }
  call->done.get();
}

void stop_if_abandoned() {
  if (current->is_abandoned) throw Error("interrupted");
}

}  // namespace tarn::python
