// How the supervisor shares its node out among the workers.

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "node/priorities.hpp"
#include "node/supervisor.hpp"

namespace tarn::node {
namespace {

using Seconds = std::chrono::duration<double>;

// A program that loses its memory may have to write it all to the disk, and read it back. At 200
// MB/s that takes a fifth of a turn.
constexpr std::uint64_t kMemoryPerSecondOfTurn = 20'000'000;
constexpr std::uint64_t kShortestTurnS = 5;
constexpr std::uint64_t kLongestTurnS = 300;
constexpr int kTurnPerBriefLoad = 10;
constexpr int kRestPerBriefLoad = 3;
constexpr double kKeptOfRecent = 15.0 / 16;  // At each tick.
// In a crowd, a few small loops take long enough to look like a heavy load.
constexpr double kSecondsOfHeavyLoad = 0.1;
constexpr double kWeightOfWait = 4;
constexpr int kBusyTicksOfHeavyLoad = 4;
constexpr std::uint64_t kLeastWorthPreempting = std::uint64_t{16} << 20;

// Of the calling thread, so far.
Duration own_wait_for_cores() {
  std::int64_t running_ns = 0;
  std::int64_t waiting_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> running_ns >> waiting_ns;
  return std::chrono::nanoseconds(waiting_ns);
}

}  // namespace

std::vector<Supervisor::WorkerHandle> Supervisor::idle_workers() const {
  std::vector<WorkerHandle> idle;
  for (const auto& [program, worker] : workers_)
    if (worker->is_idle()) idle.push_back(worker);
  std::ranges::sort(idle, std::greater(), &Worker::silent_ticks);
  return idle;
}

bool Supervisor::has_heavy_load(ProgramClass program_class) const {
  return std::ranges::any_of(workers_, [&](const auto& item) {
    const Demand& demand = item.second->demand;
    return demand.load == Load::kHeavy && demand.program_class == program_class;
  });
}

void Supervisor::end_idle_beyond(std::uint64_t bytes) {
  std::vector<WorkerHandle> idle = idle_workers();
  std::ranges::reverse(idle);
  std::uint64_t held = 0;
  for (const WorkerHandle& worker : idle) {
    if (held + worker->memory.resident <= bytes) {
      held += worker->memory.resident;
    } else {
      end(worker, no_worker(*worker, "was stopped while it was idle, to free its memory"));
    }
  }
}

std::chrono::seconds Supervisor::turn() const {
  return std::chrono::seconds(
      std::clamp(options_.memory_bytes / kMemoryPerSecondOfTurn, kShortestTurnS, kLongestTurnS));
}

void Supervisor::note_load(Worker& worker, Duration tick) const {
  const bool is_heavy = worker.demand.load == Load::kHeavy;
  worker.heavy_for =
      std::clamp<Duration>(worker.heavy_for + (is_heavy ? tick : -tick / kRestPerBriefLoad), {},
                           2 * Duration(turn()) / kTurnPerBriefLoad);
  if (worker.is_idle()) return;
  const double seconds = os::processor_seconds(worker.pid);
  worker.seconds_in_tick = seconds - std::exchange(worker.seconds_at_tick, seconds);
  worker.seconds_while_heavy = is_heavy ? worker.seconds_while_heavy + worker.seconds_in_tick : 0;
  if (worker.pace <= 0) return;
  worker.recent_seconds = worker.recent_seconds * kKeptOfRecent + worker.seconds_in_tick;
  worker.recent_open_seconds =
      worker.recent_open_seconds * kKeptOfRecent + worker.pace * Seconds(tick).count();
}

// It is done twice, for the threads that were starting the first time.
void Supervisor::review_priority(Worker& worker, Duration tick) {
  worker.busy_ticks =
      worker.seconds_in_tick > Seconds(tick).count() / 3 ? worker.busy_ticks + 1 : 0;
  const bool is_heavy = worker.seconds_while_heavy >= kSecondsOfHeavyLoad ||
                        (worker.has_interpreters && worker.demand.load == Load::kHeavy) ||
                        worker.busy_ticks >= kBusyTicksOfHeavyLoad;
  if (worker.times_lowered != 1 && (worker.times_lowered != 0 || !is_heavy)) return;
  ++worker.times_lowered;
  make_nicer(worker.pid, niceness_of(worker.demand.program_class));
}

// The node's wait for a core counts too, as other processes may have taken them.
void Supervisor::review_at_once(Duration tick) {
  std::vector<WorkerHandle> heavy = all();
  std::erase_if(heavy, [](const WorkerHandle& worker) {
    return worker->pid == 0 || worker->demand.load != Load::kHeavy;
  });
  if (static_cast<double>(heavy.size()) <= kFewestAtOnce) {
    at_once_ = kFewestAtOnce;
    return;
  }
  const double own_seconds = os::processor_seconds(::getpid());
  double wanted =
      (own_seconds - std::exchange(own_seconds_at_review_, own_seconds)) / options_.threads;
  for (const WorkerHandle& worker : heavy) wanted += worker->seconds_in_tick / options_.threads;
  const Duration waited = own_wait_for_cores();
  wanted += kWeightOfWait * Seconds(waited - std::exchange(waited_at_review_, waited)).count();
  at_once_ = next_at_once(at_once_, wanted / Seconds(tick).count(), heavy.size());
}

// Idle workers have no share. They keep what nobody is near to wanting, which is never so much that
// a worker could take it long before the next tick has ended them.
void Supervisor::share_out() {
  std::vector<WorkerHandle> workers = all();
  std::erase_if(workers, [](const WorkerHandle& worker) { return worker->is_idle(); });
  own_memory_ = std::max(os::private_memory(::getpid()), own_memory_ - own_memory_ / 64);
  const std::uint64_t room = memory_for_workers(options_.memory_bytes, own_memory_);
  std::vector<Claim> claims;
  std::uint64_t wanted = 0;
  for (const WorkerHandle& worker : workers) {
    const MemoryUse& use = worker->memory;
    const std::uint64_t fading = worker->standing.awaits_memory ? 0 : worker->need / 64;
    worker->need = worker->demand.load == Load::kHeavy
                       ? std::max(use.wanted(), worker->need - fading)
                       : use.resident;
    Claim& claim = claims.emplace_back(
        Claim{.program = worker->program,
              .user = worker->owner.user,
              .demand = worker->demand,
              .need = worker->need,
              .is_brief = worker->heavy_for < Duration(turn()) / kTurnPerBriefLoad});
    // Interpreters' processor time is not the worker's.
    if (worker->recent_open_seconds > 0 && !worker->has_interpreters)
      claim.appetite = worker->recent_seconds / worker->recent_open_seconds;
    wanted += use.wanted();
  }
  if (room != 0)
    end_idle_beyond(workers.empty() ? room : std::min(room / 4, room - std::min(wanted, room)));

  const std::vector<Grant> grants = admit(claims, is_worth_turns(room) ? room : 0, at_once_);
  std::vector<MemoryUse> uses;
  for (std::size_t k = 0; k < workers.size(); ++k)
    uses.emplace_back(workers[k]->memory).weight = grants[k].weight;
  const std::vector<std::uint64_t> allowances =
      room == 0 ? std::vector<std::uint64_t>(workers.size())
                : memory_allowances(options_.memory_bytes, own_memory_, uses);
  // Until then a new worker is taken to want half.
  const bool are_all_measured =
      std::ranges::none_of(uses, [](const MemoryUse& use) { return use.resident == 0; });
  for (std::size_t k = 0; k < workers.size(); ++k) {
    Worker& worker = *workers[k];
    worker.standing = standing_of(grants[k], workers);
    // To end it frees its memory at once, and leaves the disk to the higher class.
    if (grants[k].behind && worker.demand.may_be_preempted && are_all_measured &&
        claims[*grants[k].behind].demand.program_class > worker.demand.program_class &&
        worker.memory.resident > allowances[k] + std::min(kLeastWorthPreempting, room / 16)) {
      const Status reason =
          no_worker(worker, "was pre-empted, to free its memory for a higher class");
      spdlog::info("{}", reason.message);
      end(workers[k], reason);
    } else if (is_worth_telling(worker.memory.allowance, allowances[k]) ||
               grants[k].pace != worker.pace) {
      tell(workers[k], allowances[k], grants[k].pace);
    }
  }
}

Standing Supervisor::standing_of(const Grant& grant,
                                 const std::vector<WorkerHandle>& workers) const {
  Standing standing{.awaits_memory = grant.pace == 0};
  if (grant.is_awaited) standing.turn_s = turn().count();
  if (!grant.behind) return standing;
  const Worker& other = *workers[*grant.behind];
  const std::string name = fmt::format("{} ({}, {})", other.label,
                                       other.owner.user.empty() ? "operator" : other.owner.user,
                                       class_name(other.demand.program_class));
  standing.hindrance =
      standing.awaits_memory
          ? fmt::format("waiting for memory on node {}, behind {}", number(self_), name)
          : fmt::format("giving way to {}", name);
  return standing;
}

void Supervisor::tell(const WorkerHandle& worker, std::uint64_t allowance, double pace) {
  worker->memory.allowance = allowance;
  worker->pace = pace;
  if (worker->pid == 0) return;
  transport_.call(net::request({self_, worker->program}, SetAllowance{allowance, pace}), {},
                  [worker](const Result<Buffer>& reply) {
                    if (!reply.ok()) worker->pace = -1;  // It is told again.
                  });
}

}  // namespace tarn::node
