#include "worker/statics.hpp"

#include <cxxabi.h>
#include <dlfcn.h>

#include "process_state/ambient/deputy.hpp"
#include "process_state/ambient/foreign_calls.hpp"
#include "process_state/collect.hpp"
#include "process_state/globals/globals.hpp"
#include "process_state/globals/linking.hpp"
#include "process_state/globals/start.hpp"
#include "process_state/install.hpp"
#include "worker/execute/thread_scheduler.hpp"
#include "worker/leftovers.hpp"
#include "worker/segments.hpp"

namespace tarn::worker {
namespace {

globals::Access access_for(const StartLaunch& message) {
  return message.serial ? globals::Access::kWrite : globals::Access::kRead;
}

bool is_deputy_in(const StartLaunch& message) {
  return message.serial && !message.job.is_rehearsal;
}

// Empty for a single call.
std::string iteration_of(Launch& launch) {
  const Pieces* pieces = launch.pieces();
  return pieces != nullptr ? std::to_string(pieces->layout().position_of(detail::context.index))
                           : "";
}

void check_libraries(Launch& launch) {
  Status status = globals::check_libraries();
  if (status.ok()) [[likely]]
    return;
  status.code == Code::kNeedsSerial ? launch.ask_for_caller(std::move(status.message))
                                    : launch.give_up(std::move(status));
}

// It has no values. A failure stands if it is a crash, or nothing was to be left in the program.
Status end_of_rehearsal(const Job& job, const Outcome& outcome) {
  if (outcome.failure && outcome.failure->crashed) return {};
  if (const void* written = globals::first_write_beside({}))
    return process_state::needs_serial(written);
  const std::optional<ambient::Left> left = ambient::take_left();
  if (outcome.failure && (!left || left->state.thread_locals == job.ambient.thread.thread_locals))
    return {};
  return fault(Code::kInitialises, Reason::kCannotRehearse,
               "an iteration could not be finished in parallel");
}

// The launch whose fiber is running on this thread, if `guard` is the program's.
Launch* launch_reaching(const void* guard) {
  if (!Fibers::is_on_fiber() || !globals::is_static(guard)) return nullptr;
  Launch& launch = ThreadScheduler::current().launch();
  check_libraries(launch);  // The initialiser's value might rest on one.
  return &launch;
}

bool is_rehearsing(const Launch* launch) {
  return launch != nullptr && launch->message().job.is_rehearsal;
}

// A worker never runs these. They are for the caller, which gets the variables that they destroy.
int call_at_exit(void (*function)(void*), void* argument, void* module) {
  const ambient::Kept kept;
  if (globals::leave_exit_call({reinterpret_cast<globals::Address>(function),
                                globals::address_of(argument), globals::address_of(module)}))
    return 0;
  if (ambient::Ambient* ambient = ambient::Ambient::current())
    ambient->ask_for_serial("its body calls atexit. Call that in main");
  return 0;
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

void note_made_time(ambient::MadeTime made) {
  static constinit std::atomic<std::uint64_t> calls = 0;
  if (!Fibers::is_on_fiber()) return;
  ThreadScheduler& thread = ThreadScheduler::current();
  using enum FiberState::Kind;
  const FiberState::Kind kind = thread.fibers().state().kind;
  const bool is_of_many = kind == kTile || kind == kFold || kind == kLanes;
  made.iteration = is_of_many || thread.launch().pieces() == nullptr ? ambient::MadeTime::kAnywhere
                                                                     : thread.fibers().iteration();
  // Any other part of an iteration may run elsewhere, or again.
  if ((kind == kRows || kind == kIteration) && thread.fibers().state().depth == 0)
    made.order = std::uint64_t{number(thread.launch().host().self.node)} << 48 | ++calls;
  kind == kCall ? thread.calls().note_effects({made}) : thread.outcome().made_time.add(made);
}

}  // namespace

// The linker's --wrap option sends the executable's calls here.
extern "C" int __wrap___cxa_guard_acquire(std::int64_t* guard) {
  Launch* launch = launch_reaching(guard);
  if (launch != nullptr && access_for(launch->message()) == globals::Access::kRead) {
    launch->give_up({Code::kInitialises});
    ThreadScheduler::current().fibers().quit();
  }
  if (is_rehearsing(launch)) ThreadScheduler::current().rehearsal().enter(guard);
  return abi::__cxa_guard_acquire(guard);
}

extern "C" void __wrap___cxa_guard_release(std::int64_t* guard) {
  abi::__cxa_guard_release(guard);
  if (is_rehearsing(launch_reaching(guard))) ThreadScheduler::current().rehearsal().leave(guard);
}

void statics::hook_own_modules() {
  globals::redirect("__cxa_guard_acquire", __wrap___cxa_guard_acquire);
  globals::redirect("__cxa_guard_release", __wrap___cxa_guard_release);
  globals::redirect("__cxa_atexit", call_at_exit);
  globals::redirect("dlsym", look_up);
  ambient::note_made_time = note_made_time;
}

bool statics::are_set_up(const StartLaunch& message) {
  return process_state::is_installed(message.job.ambient, message.job.globals, access_for(message));
}

Status statics::set_up(const StartLaunch& message) {
  diagnostics::take_output();  // A rehearsal's iterations will print it again.
  diagnostics::keep_long_output(is_deputy_in(message));
  ambient::deputy::appoint(is_deputy_in(message) ? &message.job.ambient : nullptr);
  return process_state::install(message.job.ambient, message.job.globals, access_for(message));
}

void statics::heed_write(Launch& launch) {
  check_libraries(launch);
  const void* written = globals::first_write();
  if (written != nullptr && !launch.is_over()) [[unlikely]]
    launch.give_up(process_state::needs_serial(written));
}

void statics::check_for_writes(Launch& launch) {
  check_libraries(launch);
  if (ambient::has_read_input()) [[unlikely]]
    launch.give_up({Code::kBodyFailed, ambient::kReadInput});
  if (const char* cause = process_state::cause_to_run_in_program(launch.message().job.ambient))
      [[unlikely]]
    launch.ask_for_caller(cause, iteration_of(launch));
  heed_write(launch);
  if (errno != EFAULT) [[likely]]
    return;
  errno = 0;
  launch.ask_for_serial(
      "a system call in its body could not write to its buffer, as happens if that is static. Make "
      "it a local variable");
}

void statics::conclude(const Launch& launch, Outcome& outcome) {
  const StartLaunch& message = launch.message();
  if (!outcome.status.ok()) return;
  if (message.job.is_rehearsal &&
      std::get<LaunchedLoop>(message.kind).lone_runner == launch.host().self.node)
    outcome.status = end_of_rehearsal(message.job, outcome);
  if (message.job.is_rehearsal || outcome.failure) return;
  if (find_leftover(nullptr) == Leftover::kFormat) [[unlikely]] {
    outcome.status = {Code::kNeedsSerial,
                      "its body prints with a std::setw that main has left pending, or leaves one "
                      "itself. Put each next to what it is for"};
    return;
  }
  if (!message.serial) return;
  auto result = process_state::collect(std::holds_alternative<SingleCall>(message.kind));
  outcome.status = result.status();
  if (!result.ok()) return;
  if (std::optional<process_state::Collected>& collected = *result) {
    outcome.thread = collected->left.state;
    outcome.statics = std::move(collected->statics);
    if (collected->left.has_unseen_state || collected->left.has_used_files ||
        (!message.job.is_replay && ambient::has_made_foreign_call()))
      outcome.status = {Code::kNeedsSerial};
    if (segments::divide(message)) segments::conclude(launch, collected->left, outcome);
  }
}

}  // namespace tarn::worker
