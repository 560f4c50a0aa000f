#include "caller/library/resident_loops.hpp"

#include <sys/resource.h>

#include "base/exact/modes.hpp"
#include "base/exact/own_arithmetic.hpp"
#include "caller/history/recorder.hpp"
#include "caller/library/crash_guard.hpp"
#include "caller/library/crew.hpp"
#include "caller/library/deferral.hpp"
#include "caller/library/purity.hpp"
#include "caller/library/report.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "caller/resident/flat_loop.hpp"
#include "caller/resident/flat_sweeps.hpp"
#include "caller/resident/residence.hpp"
#include "process_state/ambient/exception_flags.hpp"
#include "process_state/ambient/modes.hpp"
#include "process_state/globals/heap.hpp"

namespace tarn::library {
namespace {

using resident::Account;
using resident::Residence;

constexpr std::size_t kShareOfLogs = 4;    // Of the memory.
constexpr std::size_t kBytesOfWrite = 64;  // In a log and in a sum, with their spare room.
constexpr Index kMostIterations = Index{1} << 36, kMostSweeps = Index{1} << 24;

// All but `is_taken` belong to the step that has set it.
struct ResidentLoops {
  explicit ResidentLoops(loops::Program& program)
      : limits(program.connection->own_limits()),
        premises{limits.memory_bytes - limits.memory_bytes / kShareOfLogs,
                 {program.policy.place, static_cast<int>(limits.threads),
                  static_cast<int>(program.connection->map()->members.size() *
                                   program.connection->threads_of_node())}} {}

  const config::ProgramLimits limits;
  std::atomic<bool> is_taken = false;
  resident::Premises premises;
  resident::Workshop shop{limits.memory_bytes / kShareOfLogs / kBytesOfWrite};
  std::map<const detail::Kernel*, resident::LoopRecord> records;
  std::optional<CrashGuard::Handlers> handlers;
};

// A body must find the thread as it would find a worker's, and nobody may be watching its flags.
bool may_run_here(const loops::Program& program, const LoopCall& loop) {
  return (loop.stencil != nullptr
              ? loop.kernel.has_pure_sweep != nullptr && loop.stencil->sweeps <= kMostSweeps
              : loop.kernel.flat != nullptr) &&
         program.policy.place != placement::Policy::Place::kWorkers && is_own_worker() &&
         open_step() != nullptr && Crew::member() == nullptr && Deferral::open() == nullptr &&
         Deferral::running() == nullptr && exact::current_modes() == exact::Modes::kDefault &&
         ambient::flag_knowledge.cleared == 0 &&
         detail::Lattice{.count = loop.extents}.size() <= kMostIterations &&
         loop.packed.size() <= worker::kMaxPackedBytes;
}

// Copies could then take the room that the program, or the step itself, turns out to need.
bool has_limited_memory() {
  return std::ranges::any_of(std::array{RLIMIT_AS, RLIMIT_DATA}, [](auto resource) {
    rlimit limit{};
    return getrlimit(resource, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY;
  });
}

// Null if another thread's step has the premises.
Residence* residence_of(loops::Program& program, loops::OpenStep& step, ResidentLoops& all) {
  if (step.held() == nullptr && all.limits.threads > 0 && all.limits.memory_bytes > 0 &&
      !has_limited_memory() && !all.is_taken.exchange(true)) {
    const auto give_back = [](ResidentLoops* taken) {
      taken->handlers.reset();
      taken->is_taken = false;
    };
    step.hold(std::make_unique<Residence>(program, step, all.premises,
                                          std::shared_ptr<ResidentLoops>(&all, give_back)));
  }
  return static_cast<Residence*>(step.held());
}

// False unless a crash or a stop would reach Tarn's handler.
bool prepare_hands(ResidentLoops& all, sigset_t& blocked) {
  if (ambient::program_reads_flags_inline()) return false;
  if (!all.handlers) all.handlers.emplace();
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  for (const int signal : resident::Hands::kSignals)
    if (sigismember(&blocked, signal) != 0 || !CrashGuard::Handlers::has(signal)) return false;
  std::unique_ptr<resident::Hands>& hands = all.premises.hands;
  if (!hands) hands = std::make_unique<resident::Hands>(all.limits.threads);
  return hands->size() > 0;
}

Result<std::optional<std::vector<std::byte>>> try_here(ResidentLoops& all, Residence& residence,
                                                       resident::LoopRecord& record,
                                                       const LoopCall& loop, Index size) {
  using Partial = std::optional<std::vector<std::byte>>;
  const Account::Wants wants = residence.wants_of(record);
  if (Status status = residence.probe(wants); !status.ok()) return status;
  const Account::Choice choice = all.premises.account.choose(record, size, wants);
  if (choice == Account::Choice::kGiveUp) {
    if (Status status = residence.give_up(); !status.ok()) return status;
  }
  sigset_t blocked;
  if (choice != Account::Choice::kHere || !prepare_hands(all, blocked)) return Partial();
  const std::unique_ptr<const void, void (*)(const void*)> state(
      loop.kernel.load(loop.packed.data()), loop.kernel.unload);
  const auto run = [&](resident::Attempt& attempt) {
    return residence.run(attempt, record, size, blocked);
  };
  if (loop.stencil != nullptr) {
    resident::FlatSweeps sweeps(loop.kernel, state.get(), *loop.stencil, loop.extents);
    const Result<bool> has_run = run(sweeps);
    if (!has_run.ok()) return has_run.status();
    return *has_run ? Partial(std::in_place) : Partial();
  }
  resident::FlatLoop rows(loop.kernel, state.get(), loop.extents, all.shop);
  const Result<bool> has_run = run(rows);
  if (!has_run.ok()) return has_run.status();
  return *has_run ? Partial(rows.take_partial()) : Partial();
}

// While it lives, the runtime's work leaves no trace in the thread's state.
struct Traceless {
  Traceless() = default;
  Traceless(const Traceless&) = delete;
  ~Traceless() { errno = error_number; }

  const int error_number = errno;
  const globals::heap::Untracked untracked;
  const exact::OwnArithmetic own_arithmetic;
};

}  // namespace

std::optional<std::vector<std::byte>> run_here_or(loops::Program& program, const LoopCall& loop,
                                                  absl::FunctionRef<void()> launch) {
  if (!may_run_here(program, loop)) return launch(), std::nullopt;
  std::optional<Traceless> traceless(std::in_place);
  static ResidentLoops& all = *new ResidentLoops(program);
  Residence* const residence = residence_of(program, *open_step(), all);
  if (residence == nullptr || !does_here_as_on_workers(loop.kernel, loop.packed))
    return traceless.reset(), launch(), std::nullopt;
  resident::LoopRecord& record = all.records[&loop.kernel];

  const Index size = detail::Lattice{.count = loop.extents}.size() *
                     (loop.stencil != nullptr ? loop.stencil->sweeps : 1);
  const Time began = program.connection->loop().now();
  if (auto partial = checked(loop.what, try_here(all, *residence, record, loop, size))) {
    const history::Subject subject(loop.what, false);
    history::note_launch(began, {}, false);
    note_loop(loop.what, program.connection->loop().now() - began,
              {.traffic = {.iterations_resident = static_cast<std::uint64_t>(size)}}, 1, 0);
    traceless.reset();
    ambient::note_parallel_loop(0);
    return partial;
  }
  check(loop.what, open_step()->flush());
  residence->take_launched();
  const resident::Seconds launched_at = resident::seconds_now();
  traceless.reset();
  launch();
  traceless.emplace();
  const Residence::Launched launched = residence->take_launched();
  record.arrays = launched.arrays;
  all.premises.account.note_launch(record, size, resident::seconds_now() - launched_at,
                                   launched.threads, launched.dense);
  return std::nullopt;
}

}  // namespace tarn::library
