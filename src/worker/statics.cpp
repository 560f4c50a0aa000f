#include "worker/statics.hpp"

#include <cxxabi.h>
#include <dlfcn.h>

#include "worker/execute/thread_scheduler.hpp"
#include "worker/globals/globals.hpp"
#include "worker/globals/linking.hpp"
#include "worker/globals/start.hpp"
#include "worker/globals/system_libraries.hpp"
#include "worker/segments.hpp"

namespace tarn::worker {
namespace {

globals::Access access_for(const StartLaunch& message) {
  return message.serial || message.job.rehearsal ? globals::Access::kWrite : globals::Access::kRead;
}

Status needs_serial(const void* written) {
  if (globals::system_library_at(globals::address_of(written)) != nullptr)
    return fault(Code::kNeedsSerial, "its body writes {}. {}", globals::describe(written),
                 globals::kCureForLibrary);
  return fault(Code::kNeedsSerial,
               "its body writes {}. To keep it parallel, make scratch space local "
               "(in Fortran, compile with -frecursive), fill tables before the loop, and count "
               "with reduce",
               globals::describe(written));
}

void check_libraries(Launch& launch) {
  if (Status status = globals::check_libraries(); !status.ok()) [[unlikely]]
    launch.give_up(std::move(status));
}

// The launch whose fiber is running on this thread, if `guard` is the program's.
Launch* launch_reaching(const void* guard) {
  if (!Fibers::is_on_fiber() || !globals::is_static(guard)) return nullptr;
  Launch& launch = ThreadScheduler::current().launch();
  check_libraries(launch);  // The initialiser's value might rest on one.
  return &launch;
}

// The initialisers that a rehearsal has reached. They may nest.
class Rehearsal {
 public:
  void reset() {
    const std::lock_guard lock(mutex_);
    guards_.clear();
    running_ = 0;
  }

  void enter(const void* guard) {
    const std::lock_guard lock(mutex_);
    guards_.push_back(guard);
    ++running_;
  }

  // Iterations will run again with the values in place, which is right only if nothing else has
  // changed.
  void leave(Launch& launch) {
    const std::lock_guard lock(mutex_);
    if (--running_ > 0 || launch.is_over()) return;
    if (const void* other = globals::first_write_beside(guards_))
      return launch.give_up(needs_serial(other));
    if (ambient::capture_thread_locals() != launch.message().job.ambient.thread.thread_locals)
      return launch.give_up(
          {Code::kNeedsSerial,
           "the body writes a thread_local variable. Make it a local variable of the body"});
    Result<Buffer> values = globals::written();
    if (!values.ok()) return launch.give_up(values.status());
    launch.report({.status = {Code::kInitialises}, .statics = std::move(*values)});
  }

 private:
  std::mutex mutex_;
  std::vector<const void*> guards_;
  int running_ = 0;
};
Rehearsal& rehearsal = *new Rehearsal;

void leave_initialiser(Launch* launch) {
  if (launch == nullptr || !launch->message().job.rehearsal) return;
  if (ThreadScheduler::current().ambient().has_objection())
    ThreadScheduler::current().fibers().quit();
  rehearsal.leave(*launch);
  if (launch->is_over()) ThreadScheduler::current().fibers().quit();
}

// A library that was opened with dlopen has the worker's state, and not the caller's.
void* look_up(void* library, const char* name) {
  void* found = dlsym(library, name);
  const globals::Address address = globals::address_of(found);
  if (!Fibers::is_on_fiber() || find_range(globals::start().linked_modules, address) != nullptr)
    return found;
  for (const globals::Object& object : globals::loaded_objects()) {
    if (!object.range().holds(address)) continue;
    ThreadScheduler::current().launch().give_up(
        fault(Code::kBodyFailed,
              "the body looked for {} in {}, which was opened with dlopen, so a worker can't be "
              "given its state. Link that library into the program",
              name, object.file_name()));
  }
  if (ThreadScheduler::current().launch().is_over()) ThreadScheduler::current().fibers().quit();
  return found;
}

}  // namespace

// The linker's --wrap option sends the executable's calls here.
extern "C" int __wrap___cxa_guard_acquire(std::int64_t* guard) {
  Launch* launch = launch_reaching(guard);
  if (launch != nullptr && access_for(launch->message()) == globals::Access::kRead) {
    launch->give_up({Code::kInitialises});
    ThreadScheduler::current().fibers().quit();
  }
  if (launch != nullptr && launch->message().job.rehearsal) rehearsal.enter(guard);
  const int is_first = abi::__cxa_guard_acquire(guard);
  if (is_first == 0) leave_initialiser(launch);
  return is_first;
}

extern "C" void __wrap___cxa_guard_release(std::int64_t* guard) {
  abi::__cxa_guard_release(guard);
  leave_initialiser(launch_reaching(guard));
}

void statics::hook_own_modules() {
  globals::redirect("__cxa_guard_acquire", __wrap___cxa_guard_acquire);
  globals::redirect("__cxa_guard_release", __wrap___cxa_guard_release);
  globals::redirect("dlsym", look_up);
}

bool statics::are_set_up(const StartLaunch& message) {
  return !ambient::has_stranded_threads() && !ambient::has_read_input() &&
         globals::is_applied(message.job.globals, access_for(message));
}

Status statics::set_up(const StartLaunch& message) {
  // Nothing else can stop them. The caller starts another worker.
  if (!ambient::forget_stranded_threads()) std::_Exit(EXIT_FAILURE);
  ambient::forget_input_reads();
  rehearsal.reset();
  diagnostics::take_output();  // A rehearsal's iterations will print it again.
  return globals::apply(message.job.globals, access_for(message));
}

void statics::check_for_writes(Launch& launch) {
  check_libraries(launch);
  if (ambient::has_read_input()) [[unlikely]]
    launch.give_up({Code::kBodyFailed, ambient::kReadInput});
  const void* written = globals::first_write();
  if (written != nullptr && !launch.is_over()) [[unlikely]]
    launch.give_up(needs_serial(written));
  if (errno != EFAULT) [[likely]]
    return;
  errno = 0;
  launch.ask_for_serial(
      "a system call in its body could not write to its buffer, as happens if that is static. Make "
      "it a local variable");
}

void statics::conclude(const Launch& launch, Outcome& outcome) {
  const StartLaunch& message = launch.message();
  if (!outcome.status.ok() || outcome.failure || access_for(message) == globals::Access::kRead)
    return;
  if (!message.serial) {
    if (const void* written = globals::first_write_beside({}))
      outcome.status = needs_serial(written);
    return;
  }
  const std::optional<ambient::Left> left = ambient::take_left();
  if (!left) return;
  Result<Buffer> written = globals::written(left->places);
  outcome.thread = left->state;
  outcome.status = written.status();
  if (!written.ok()) return;
  outcome.statics = std::move(*written);
  if (segments::divide(message)) segments::conclude(launch, *left, outcome);
}

}  // namespace tarn::worker
