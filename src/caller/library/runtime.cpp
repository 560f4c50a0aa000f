#include "caller/library/runtime.hpp"

#include <dlfcn.h>
#include <malloc.h>
#include <spawn.h>
#include <sys/wait.h>

#include <cstdlib>
#include <future>

#include "base/os/process.hpp"
#include "base/os/signals.hpp"
#include "base/thresholds.hpp"
#include "base/version/version.hpp"
#include "caller/history/keeper.hpp"
#include "caller/library/crew.hpp"
#include "caller/library/local_loop.hpp"
#include "caller/library/report.hpp"
#include "caller/library/saves.hpp"
#include "caller/library/unfit_builds.hpp"
#include "net/offloaded_work.hpp"
#include "process_state/capture.hpp"
#include "process_state/globals/globals.hpp"
#include "process_state/globals/heap.hpp"
#include "process_state/globals/start.hpp"
#include "tarn/error.hpp"
#include "worker/diagnostics/stops.hpp"
#include "worker/execute/thread_scheduler.hpp"
#include "worker/worker.hpp"

namespace tarn::library {
namespace {

bool is_in_main = false;
bool has_own_executable = false;
bool is_forked = false;  // From a connected process, whose threads it lacks.

// Halts the event loop and its helpers as the process ends: after the program's own destructors,
// which may still use Tarn, and before those of the libraries that were loaded earlier. In Python,
// those include OpenSSL's, without which a loop that dials a node would crash.
struct HaltAtExit {
  std::atomic<Scheduler*> loop = nullptr;

  ~HaltAtExit() {
    if (loop == nullptr || is_forked) return;
    const auto halted = std::make_shared<std::promise<void>>();
    const std::future<void> has_halted = halted->get_future();
    loop.load()->post([halted] {
      halted->set_value();
      while (true) ::pause();
    });
    // It can't halt if this thread was running it when a signal's handler called exit().
    const std::chrono::seconds patience(os::is_in_signal_handler() ? 1 : 10);
    has_halted.wait_for(patience);
    std::ignore = net::offloaded_work().try_lock_for(patience);
  }
} halt_at_exit;

std::string_view variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

Result<std::filesystem::path> start_own_cluster() {
  Dl_info library{};
  dladdr(reinterpret_cast<void*>(&start_own_cluster), &library);
  const std::string command =
      std::filesystem::path(library.dli_fname).parent_path() / "../bin/tarn";
  const std::array arguments{
      command.c_str(), "up", "--dir",        "tarn-data",
      "--nodes",       "3",  "--while-used", static_cast<const char*>(nullptr)};
  pid_t child = 0;
  int status = 0;
  if (posix_spawn(&child, command.c_str(), nullptr, nullptr, const_cast<char**>(arguments.data()),
                  environ) == 0) {
    while (waitpid(child, &status, 0) < 0 && errno == EINTR) {
    }
    if (status == 0) return std::filesystem::absolute("tarn-data/cluster.toml");
  }
  return fault(Code::kIo,
               "TARN_CLUSTER is not set, and {} could not start a cluster in ./tarn-data. Run from "
               "a folder that you can write, or set TARN_CLUSTER",
               command);
}

// A signal that finds its thread in the library often finds it holding the lock of the heap or of
// the event loop. exit() would then wait for ever.
void end_now_if_stuck(int code) {
  if (halt_at_exit.loop == nullptr || is_forked || !os::is_in_signal_handler()) return;
  static int wanted_code = 0;
  wanted_code = code;
  os::watch_for_deadlock(
      [] {
        mallinfo2();  // It takes every lock of the heap.
        halt_at_exit.loop.load()->post([] {});
      },
      [](int) {
        const bool all_are_saved = abandon_all_saves();
        if (ftrylockfile(stdout) == 0) std::fflush(stdout);
        std::_Exit(all_are_saved ? wanted_code : EXIT_FAILURE);
      });
}

void leave_cluster(loops::Program& ending) {
  ending.workers.stop();
  history::end_recording();
  static_cast<void>(ending.connection->ask(
      [](store::Client& store, auto done) { store.drain(std::move(done)); }));
}

// It is never destroyed, because other threads may use it until the process ends.
loops::Program* connect() {
  constexpr std::string_view kWhat = "connecting to the cluster";
  if (!variable(node::kWorkerVariable).empty() || (globals::has_started() && !is_in_main))
    throw Error(
        "Tarn can't be used before main, because workers run a program's static initialisers too. "
        "Open arrays in main");
  if (Status spare = os::check_spare_descriptors(); !spare.ok()) raise(kWhat, spare);
  // TARN_POLICY replaces the cost model by a fixed choice. That wins only where it suits the loop:
  // `fetch` took 0.41 s against 0.53 s on skewed writes. It is unset because a wrong choice costs
  // far more: 28.7 s against 1.2 s on a mix. Set it to test or measure the model. See
  // journal/decision-rule.md.
  placement::Policy policy = checked(kWhat, placement::parse_policy(variable("TARN_POLICY")));
  policy.thresholds = checked(kWhat, draw_thresholds_as_asked());
  const auto asked = checked(kWhat, loops::parse_class(variable("TARN_CLASS")));
  const Duration wait = checked(kWhat, loops::parse_wait(variable("TARN_WAIT"), asked));
  // TARN_LOTS is for tests and measurements. `never` gives up keeping work through losses,
  // and `always` stores the output of even the smallest loop. See journal/lots.md.
  const auto lots = checked(kWhat, loops::LotPolicy::parse(variable("TARN_LOTS")));
  std::filesystem::path file = variable("TARN_CLUSTER");
  if (file.empty()) file = checked(kWhat, start_own_cluster());
  auto* connected = new loops::Program(checked(kWhat, loops::Connection::open(file, wait, asked)),
                                       policy, has_own_executable);
  connected->lots.set_mode(lots);
  if (runs_bodies_itself()) connected->serial_kernels.add_all();
  history::begin_recording({connected->connection->transport(),
                            [=] { return connected->connection->map(); },
                            [=] { return connected->health.view(); },
                            report_level() == 2 ? loops::print_unlocked : nullptr});
  halt_at_exit.loop = &connected->connection->loop();
  pthread_atfork(nullptr, nullptr, [] { is_forked = true; });
  std::atexit([] {
    if (is_forked) return;
    const bool is_in_body = LocalLoop::current != nullptr;
    const bool all_are_saved = finish_all_saves();
    if (report_level() > 0) print_report();
    // What a signal has interrupted may hold what this needs. The cluster then lets go by itself.
    if (!os::is_in_signal_handler() && !is_in_body) leave_cluster(program("exit"));
    if (!all_are_saved) std::exit(EXIT_FAILURE);  // glibc goes on with the other handlers.
  });
  std::at_quick_exit([] {
    if (!is_forked && !finish_all_saves()) std::quick_exit(EXIT_FAILURE);
  });
  return connected;
}

}  // namespace

void check_version(const char* built_with) {
  if (version::agree(built_with, version::kInterface)) return;
  fmt::print(stderr,
             "{} was built with Tarn {}, but the library that it has loaded is Tarn {}. Nothing "
             "was run; build it again\n",
             program_invocation_short_name, built_with, version::kInterface);
  std::_Exit(EXIT_FAILURE);
}

void before_main(const char* built_with) {
  check_version(built_with);
  if (!runs_bodies_itself()) check_linking();
  globals::mark_start();
  worker::serve_if_worker();
  process_state::watch_program(Crew::run);
  if (runs_bodies_itself()) prepare_local_loops();
  has_own_executable = !runs_bodies_itself();
  is_in_main = true;
}

loops::Program& program(std::string_view what) {
  if (detail::context.in_body) {
    std::string cause = fmt::format(
        "{} can't be used inside a body. A body may use elements, get and put boxes, and call "
        "tarn::on",
        what);
    if (LocalLoop* local = LocalLoop::current) local->refuse(std::move(cause));
    const worker::Team::RuntimeLock turn;
    worker::ThreadScheduler::current().fibers().refuse(std::move(cause));
  }
  if (ambient::starter() || ambient::LoopInCaller::has_started_this_thread()) {
    const std::string cause = fmt::format(
        "{} can't be made by a thread that a body has started. Only the body's own thread can use "
        "arrays, so read and write them there",
        what);
    ambient::refuse_from_bodys_thread(cause);
    diagnostics::foretell_crash(cause);  // Unless the thread catches this.
    throw Error(cause);
  }
  if (Crew::may_have_escaped())
    throw Error(fmt::format(
        "{} can't be made by this OpenMP thread while a step or a serial loop is open, as Tarn "
        "can't tell whether it is part of that. Compile its region with g++ or gfortran, and link "
        "it into the program",
        what));
  if (is_forked)
    throw Error(
        fmt::format("{} can't be used in a process that was forked after its parent had "
                    "connected. Use threads, or fork before the first use of Tarn",
                    what));
  static loops::Program* const kProgram = connect();
  return *kProgram;
}

bool is_forked_child() { return is_forked; }

bool is_own_worker() { return has_own_executable; }

ambient::Settings capture_settings() {
  if (!has_own_executable) return {.thread = {.error_number = errno}};
  return process_state::capture_settings();
}

void raise(std::string_view what, const Status& status) {
  // To a program that can open no socket, every node seems to be down.
  const bool may_be_local = status.code == Code::kUnreachable || status.code == Code::kNoMajority ||
                            status.code == Code::kIo || status.code == Code::kOutcomeUnknown;
  const Status spare = may_be_local ? os::check_spare_descriptors() : Status{};
  std::string message = fmt::format("{} failed: {}", what, (spare.ok() ? status : spare).message);
  if (!spare.ok() && status.code == Code::kOutcomeUnknown) message += ". So " + status.message;
  if (status.code == Code::kOutcomeUnknown) throw OutcomeUnknown(message, store::call_in(status));
  if (status.code == Code::kConflict) throw Conflict(message);
  if (status.code == Code::kRuledOut) throw RuledOut(message);
  if (status.code == Code::kNoMajority) throw NoMajority(message);
  throw Error(message);
}

loops::Arrays::Pointer array_in(loops::Program& program, detail::Slot slot) {
  loops::Arrays::Pointer array = program.arrays.find(slot);
  if (!array) throw Error(workspace::kDeadHandle);
  return array;
}

}  // namespace tarn::library

// The linker's --wrap=exit sends the program's calls here. In a body, one fails only its loop.
extern "C" [[noreturn]] void __wrap_exit(int code) {
  if (tarn::ambient::Ambient::current() != nullptr || tarn::ambient::is_bodys_thread())
    tarn::diagnostics::stop(fmt::format("the body called exit({})", code));
  tarn::library::end_now_if_stuck(code);
  std::exit(code);
}
