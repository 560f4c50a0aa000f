#include "node/supervisor.hpp"

#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/fair_share.hpp"
#include "net/frame.hpp"
#include "node/folder.hpp"
#include "node/priorities.hpp"
#include "node/program_ids.hpp"
#include "node/worker_ends.hpp"
#include "node/workers_folder.hpp"
#include "store/catalog/gather.hpp"

namespace tarn::node {
namespace {

// Silence is counted in ticks, not read from a clock, so that the node's own pauses don't count.
constexpr Duration kTick = std::chrono::milliseconds(250);
constexpr Duration kLongestPauseInTick = std::chrono::milliseconds(5);
constexpr std::size_t kLeastLapseSeconds = 3;
// Among more nodes a keep-alive passes through more relays, any of which may pause.
constexpr std::size_t kNodesPerLapseSecond = 100;
constexpr int kIdleLapseTicks = 240;
constexpr int kMostPausedTicks = 60;  // No program waits so long for one.
constexpr int kMostStartingTicks = 8;
constexpr int kIdleLookTicks = 8;
constexpr double kSecondsOfRestingWorker = 0.005;  // Of processor time, between two looks.
constexpr double kSlowPace = 0.5;
constexpr int kPinnedTicks = 8;
constexpr auto kTimeToReplace = std::chrono::seconds(30);

constexpr std::size_t kMaxWorkers = 256;
constexpr std::size_t kReservedPlaces = 16;  // Beyond those.
constexpr std::size_t kMaxEndings = 1024;
constexpr std::size_t kMaxLabelBytes = 100;
constexpr std::size_t kMaxActivityBytes = 4000;
constexpr std::uint64_t kExecutableCacheBytes = std::uint64_t{512} << 20;

bool may_control(const net::Caller& caller, const net::Caller& owner) {
  return caller.user.empty() || caller.user == owner.user;
}

Status anothers(ProgramId program) {
  return fault(Code::kDenied, "program {:016x} is another user's", number(program));
}

// Users' text ends up on other users' terminals.
std::string printable(std::string text, std::size_t limit) {
  text.resize(std::min(text.size(), limit));
  std::ranges::replace_if(
      text, [](unsigned char letter) { return std::iscntrl(letter) != 0; }, ' ');
  return text;
}

Status as_own_failure(Status ended) {
  ended.reason = Reason::kOwnFailure;
  return ended;
}

// The program then passes this node over.
Status as_refusal(Status fault) {
  fault.reason = Reason::kCannotStart;
  return fault;
}

void reply(const Done<>& done, const Status& status) {
  status.ok() ? done(Nothing{}) : done(status);
}

}  // namespace

Supervisor::Supervisor(net::EventLoop& loop, net::NodeTransport& transport, NodeId self,
                       const os::Path& folder, std::uint64_t used, WorkerOptions options,
                       KeyOf key_of, ClassOf class_of, catalog::Allowances& allowances)
    : loop_(loop),
      transport_(transport),
      self_(self),
      folder_(folder),
      options_(std::move(options)),
      launches_(used),
      key_of_(std::move(key_of)),
      class_of_(std::move(class_of)),
      allowances_(allowances),
      executables_(loop, folder, kExecutableCacheBytes, used),
      pulse_(loop, folder),
      shortage_(loop, folder),
      cancellations_(loop, folder) {
  using net::Caller;
  net::serve<StartWorker>(transport, [this](const Caller& caller, StartWorker message, auto done) {
    start(caller, std::move(message), std::move(done));
  });
  net::serve<KeepWorker>(transport, [this](const Caller& caller, KeepWorker message, auto done) {
    done(keep(caller, message));
  });
  net::serve<StopWorker>(transport, [this](const Caller& caller, StopWorker message, auto done) {
    reply(done, stop(caller, message.program));
  });
  net::serve<CheckCancelled>(
      transport, [this](const Caller& caller, const CheckCancelled& message, auto done) {
        reply(done, check_cancelled(caller, message.program));
      });
  net::serve<DiskRefused>(transport, [this](const Caller& caller, DiskRefused, Done<> done) {
    if (caller.role != Caller::Role::kWorker)
      return done(fault(Code::kDenied, "only a worker can have its node check the disk"));
    shortage_.check([done = std::move(done)] { done(Nothing{}); });
  });
  net::serve<CancelProgram>(transport,
                            [this](const Caller& caller, CancelProgram message, auto done) {
                              cancel(caller, message.program, std::move(done));
                            });
}

std::vector<WorkerStatus> Supervisor::status(const net::Caller& caller) const {
  std::vector<WorkerStatus> all;
  for (const auto& [program, worker] : workers_) {
    if (worker->pid == 0) continue;
    all.push_back({worker->id, worker->label, worker->owner.user, worker->activity, worker->pid,
                   os::family_memory(worker->pid), os::processor_seconds(worker->pid),
                   worker->is_stalled(), worker->demand.program_class, worker->is_idle(),
                   worker->standing.hindrance});
    if (!may_control(caller, worker->owner)) all.back().activity.text.clear();
  }
  return all;
}

// The reason may quote what the worker printed.
std::string Supervisor::trouble(const net::Caller& caller) const {
  if (!trouble_) return {};
  return may_control(caller, trouble_->owner) ? trouble_->why : "the operator can see why";
}

std::vector<pid_t> Supervisor::processes() const {
  std::vector<pid_t> all;
  for (const auto& [program, worker] : workers_)
    if (worker->pid != 0) all.push_back(worker->pid);
  return all;
}

void Supervisor::start(const net::Caller& caller, StartWorker message, Done<> done) {
  if (message.program == ProgramId{} || caller.role == net::Caller::Role::kWorker) {
    return done(fault(Code::kInvalid, "only a program can start its workers"));
  }
  // Not even the operator may, as the worker would be theirs and the program would not notice.
  if (!is_program_of(caller.user, message.program)) return done(anothers(message.program));
  const std::optional<std::uint32_t> key = key_of_(caller.user);
  if (!key)
    return done(
        fault(Code::kUnreachable, "node {} has heard that this key was revoked", number(self_)));
  if (Status cancellation = cancellations_.check(message.program); !cancellation.ok())
    return done(std::move(cancellation));
  const ProgramId address = address_of_set(caller.user, message.program, message.set);
  auto found = find(caller, address);
  if (found.code() == Code::kDenied) return done(found.status());
  if (found.ok()) {
    Worker& running = **found;
    if (running.owner.user != caller.user) return done(anothers(message.program));
    message.demand.load = std::max(message.demand.load, Load::kLight);
    note_demand(running, message.demand);
    return running.is_starting() ? running.waiting.push_back(std::move(done)) : done(Nothing{});
  }
  message.demand.program_class = std::min(message.demand.program_class, class_of_(caller.user));
  message.demand.load = std::clamp(message.demand.load, Load::kLight, Load::kHeavy);
  const auto find_place = [&] {
    return check_place_for(caller.user, message.demand.program_class);
  };
  for (const WorkerHandle& idle :
       find_place().ok() ? std::vector<WorkerHandle>() : idle_workers()) {
    end(idle, no_worker(*idle, "was stopped while it was idle, to make room for another"));
    if (find_place().ok()) break;
  }
  if (Status place = find_place(); !place.ok()) return done(as_refusal(std::move(place)));

  const auto worker =
      std::make_shared<Worker>(Worker{.program = address,
                                      .id = message.program,
                                      .owner = caller,
                                      .key = key,
                                      .label = printable(std::move(message.label), kMaxLabelBytes),
                                      .addresses = std::move(message.addresses),
                                      .demand = message.demand,
                                      .waiting = {std::move(done)}});
  workers_[address] = worker;
  schedule_tick(kTick);
  if (!message.digest) {
    return launch(worker, std::make_shared<os::Path>(options_.prefix / "bin/tarn-worker"));
  }
  const bool has_come = !message.executable.empty();
  executables_.get(caller.user, *message.digest, std::move(message.executable),
                   [this, worker, has_come](Result<ExecutableCache::Executable> file) {
                     if (!is_current(worker)) return;
                     if (file.code() == (has_come ? Code::kInvalid : Code::kNotFound))
                       return end(worker, file.status());
                     file.ok() ? launch(worker, *file) : fail_to_start(worker, file.status());
                   });
}

// A worker keeps the class that it started in, as its priority can't be raised.
void Supervisor::note_demand(Worker& worker, const Demand& demand) {
  worker.silent_ticks = 0;
  const Demand before = std::exchange(worker.demand, demand);
  worker.demand.program_class = before.program_class;
  worker.demand.load = std::min(demand.load, Load::kHeavy);
  if (worker.demand.load != before.load && !worker.is_idle()) share_out();
}

Status Supervisor::check_place_for(const std::string& user, ProgramClass program_class) const {
  if (program_class == ProgramClass::kReserved && workers_.size() < kMaxWorkers + kReservedPlaces)
    return {};
  if (workers_.size() >= kMaxWorkers) {
    return fault(Code::kLimit,
                 "node {} is running {} programs, which is its limit. Nothing was run; try again "
                 "when one has ended",
                 number(self_), kMaxWorkers);
  }
  const std::size_t own = std::ranges::count_if(
      workers_, [&](const auto& item) { return item.second->owner.user == user; });
  if ((options_.one_user && user.empty()) ||
      is_fair_share(own + 1, workers_.size() + 1, kMaxWorkers))
    return {};
  return fault(Code::kLimit,
               "node {} is running {} of your programs, and keeps its last {} places for other "
               "users. Nothing was run; try again when one has ended",
               number(self_), own, kMaxWorkers - workers_.size());
}

Result<KeepWorker::Reply> Supervisor::keep(const net::Caller& caller, const KeepWorker& message) {
  if (caller.role == net::Caller::Role::kWorker)
    return fault(Code::kDenied, "only a program can keep its workers");
  const auto worker = find(caller, message.program);
  if (!worker.ok()) return worker.status();
  note_demand(**worker, message.demand);
  (*worker)->activity = message.activity;
  (*worker)->activity.text = printable(message.activity.text, kMaxActivityBytes);
  const bool is_stalled = (*worker)->is_stalled();
  return KeepWorker::Reply{!is_stalled && !transport_.is_cut_off(),
                           (*worker)->is_held() || (is_stalled && os::is_paused((*worker)->pid)),
                           (*worker)->standing};
}

Status Supervisor::stop(const net::Caller& caller, ProgramId program) {
  const auto worker = find(caller, program);
  if (worker.ok()) end(*worker, no_worker(**worker, "was stopped by its program"));
  return worker.code() == Code::kDenied ? worker.status() : Status{};
}

Status Supervisor::check_cancelled(const net::Caller& caller, ProgramId program) const {
  if (!caller.user.empty() && !is_program_of(caller.user, program)) return anothers(program);
  return cancellations_.check(program);
}

void Supervisor::cancel(const net::Caller& caller, ProgramId program, Done<> done) {
  if (!caller.user.empty() && !is_program_of(caller.user, program)) return done(anothers(program));
  std::vector<WorkerHandle> ended = all();
  std::erase_if(ended, [&](const WorkerHandle& worker) { return worker->id != program; });
  for (const WorkerHandle& worker : ended)
    if (!may_control(caller, worker->owner)) return done(anothers(program));
  cancellations_.add(program, caller.user, std::move(done));
  for (const WorkerHandle& worker : ended) end(worker, cancellations_.check(program));
}

// A program that reaches this node through others has no connection here that could be closed.
void Supervisor::keys_changed() {
  for (const WorkerHandle& worker : all()) {
    if (key_of_(worker->owner.user) != worker->key) {
      end(worker, no_worker(*worker, "was stopped, as its user's key has been revoked"));
    } else if (class_of_(worker->owner.user) < worker->demand.program_class) {
      end(worker, no_worker(*worker, "was stopped, as its user no longer has its class"));
    }
  }
}

void Supervisor::client_closed(const net::Caller& client) {
  for (const WorkerHandle& worker : all()) {
    if (worker->owner.client != client.client || worker->owner.user != client.user) continue;
    end(worker, no_worker(*worker, "was stopped, as its program's connection closed"));
  }
}

Result<Supervisor::WorkerHandle> Supervisor::find(const net::Caller& caller,
                                                  ProgramId program) const {
  if (const auto found = workers_.find(program); found != workers_.end()) {
    if (may_control(caller, found->second->owner)) return found->second;
    return anothers(program);
  }
  if (Status refusal = check_cancelled(caller, program); !refusal.ok()) return refusal;
  const auto ending = std::ranges::find(endings_, program, &std::pair<ProgramId, Status>::first);
  if (ending != endings_.end()) return ending->second;
  return fault(Code::kNoWorker, "the program has no worker on node {}", number(self_));
}

bool Supervisor::is_current(const WorkerHandle& worker) const {
  const auto found = workers_.find(worker->program);
  return found != workers_.end() && found->second == worker;
}

bool Supervisor::is_trusted(const Worker& worker) const {
  return options_.one_user && worker.owner.user.empty();
}

std::vector<Supervisor::WorkerHandle> Supervisor::all() const {
  std::vector<WorkerHandle> all;
  all.reserve(workers_.size());
  for (const auto& [program, worker] : workers_) all.push_back(worker);
  return all;
}

// A busy file system can hold up even a new folder for long, so the loop doesn't make it.
void Supervisor::launch(const WorkerHandle& worker, ExecutableCache::Executable executable) {
  const os::Path scratch = folder_ / fmt::format("{}{}", kScratchPrefix, ++launches_);
  const auto made = std::make_shared<Status>();
  if (std::chrono::steady_clock::now() >= spares_until_)
    worker->pinned = std::make_shared<PinnedFiles>();
  loop_.offload(
      [scratch, made, pinned = worker->pinned, options = options_, trusted = is_trusted(*worker),
       watch = watch_] {
        {
          const storage::Stopwatch::Lap lap(*watch);
          *made = os::make_folder(scratch);
        }
        if (pinned) *pinned = PinnedFiles::find(options, trusted);
      },
      [this, worker, executable = std::move(executable), scratch, made] {
        if (!is_current(worker)) return clean_up(scratch);
        made->ok() ? spawn(worker, executable, scratch) : fail_to_start(worker, *made);
      });
}

void Supervisor::fail_to_start(const WorkerHandle& worker, Status fault) {
  if (fault.code == Code::kNoSpace) {
    shortage_.note();
  } else {
    fault.code = Code::kIo;
  }
  const std::string why = printable(fault.message, kMaxActivityBytes);
  if (!trouble_) spdlog::warn("cannot start a worker: {}", why);
  trouble_ = {worker->owner, why};
  end(worker, as_refusal(std::move(fault)));
}

void Supervisor::finish_starting(Worker& worker) {
  if (worker.is_starting()) worker.silent_ticks = 0;
  for (const Done<>& done : std::exchange(worker.waiting, {})) done(Nothing{});
}

void Supervisor::clean_up(const os::Path& scratch) {
  loop_.offload(
      [scratch] {
        if (const Status removed = remove_tree(scratch); !removed.ok())
          spdlog::warn("{}", removed.message);
      },
      [] {});
}

void Supervisor::spawn(const WorkerHandle& worker, ExecutableCache::Executable executable,
                       const os::Path& scratch) {
  share_out();
  if (!is_current(worker)) return clean_up(scratch);
  auto started =
      launch_worker(loop_, options_,
                    {{self_, worker->program},
                     is_trusted(*worker),
                     *executable,
                     scratch,
                     worker->memory.allowance,
                     worker->addresses,
                     worker->demand.load == Load::kHeavy ? niceness_of(worker->demand.program_class)
                                                         : kNicenessOfLightLoad,
                     worker->owner.user,
                     worker->demand.program_class},
                    [this, worker, scratch, kills = oom_kills()](const Ending& ending) {
                      process_ended(worker, ending, oom_kills() > kills);
                      clean_up(scratch);
                    });
  if (!started.ok()) {
    clean_up(scratch);
    return fail_to_start(worker, started.status());
  }
  worker->pid = started->pid;
  worker->scratch = scratch;
  worker->scratch_as_told = os::absolute(scratch);
  worker->executable = std::move(executable);
  transport_.attach_worker(worker->program, worker->owner.user, std::move(started->sockets));
  if (const double pace = std::exchange(worker->pace, 1); pace < 1)
    tell(worker, worker->memory.allowance, pace);
  await_answer(worker);
}

void Supervisor::process_ended(const WorkerHandle& worker, const Ending& ending,
                               bool memory_ran_out) {
  worker->pid = 0;
  if (!is_current(worker)) return;
  std::string what_happened = os::describe_end(ending.wait_status);
  const int signal = WIFSIGNALED(ending.wait_status) ? WTERMSIG(ending.wait_status) : 0;
  const bool is_starved = signal == SIGKILL && memory_ran_out;
  if (is_starved) what_happened += ", as its machine ran out of memory";
  if (signal == SIGSYS)
    what_happened +=
        ", as it tried to end or pause itself with a signal, or made a system call that "
        "confinement refuses with SIGSYS blocked";
  if (signal == SIGABRT) what_happened += os::describe_address_limit();
  if (!ending.last_words.empty()) what_happened += ", after printing: " + ending.last_words;
  Status reason = no_worker(*worker, what_happened);
  if (is_starved || std::ranges::count(kOutsidersSignals, signal) == 0) {
    // It has been given no work, so no body is to blame.
    if (worker->is_starting()) return fail_to_start(worker, std::move(reason));
    reason = as_own_failure(std::move(reason));
  }
  spdlog::warn("{}", printable(reason.message, kMaxActivityBytes));
  end(worker, reason);
}

void Supervisor::schedule_tick(Duration delay) {
  if (workers_.empty() || std::exchange(ticking_, true)) return;
  loop_.after(delay, [this] { tick(all(), kTick); });
}

// It pauses between workers, since a look at forty in a row would hold every call up for 25 ms.
void Supervisor::tick(std::vector<WorkerHandle> unseen, Duration left) {
  while (!unseen.empty()) {
    const WorkerHandle worker = std::move(unseen.back());
    unseen.pop_back();
    if (worker->pid == 0 || !is_current(worker)) continue;
    note_load(*worker, kTick);
    if (worker->is_idle()) {
      watch_idle(worker);
      continue;
    }
    watch_busy(worker);
    if (unseen.empty()) break;
    const Duration pause = std::min(kLongestPauseInTick, left / (std::ssize(unseen) + 1));
    return loop_.after(pause, [=, this] { tick(unseen, left - pause); });
  }
  review_at_once(kTick);
  share_out();
  if (!std::ranges::all_of(workers_, [](const auto& item) { return item.second->is_idle(); }))
    pulse_.tick(watch_);
  ticking_ = false;
  schedule_tick(left);
}

void Supervisor::watch_busy(const WorkerHandle& worker) {
  ping(worker);
  // Its program watches it from here on, and so decides how long it is worth waiting for.
  if (worker->is_stalled() || worker->silent_ticks >= kMostStartingTicks) finish_starting(*worker);
  review_priority(*worker, kTick);
  if (options_.memory_bytes != 0) worker->memory.look(os::family_memory(worker->pid));
  const std::size_t lapse = std::max(kLeastLapseSeconds, cluster_size_ / kNodesPerLapseSecond);
  if (++worker->silent_ticks * kTick > std::chrono::seconds(lapse)) {
    end(worker,
        no_worker(*worker, fmt::format("was stopped, as its program was silent for {} s", lapse)));
  } else if (worker->held_ticks > kMostPausedTicks ||
             (worker->idle_ticks > kMostPausedTicks && os::is_paused(worker->pid))) {
    end(worker, no_worker(*worker, "was stopped, as somebody had paused it"));
  } else if (os::absolute(worker->scratch) != worker->scratch_as_told) {
    end(worker, no_worker(*worker, "was stopped, as the node's folder has been moved"));
  } else {
    const bool may_be_at_work = worker->demand.load == Load::kHeavy || worker->has_interpreters;
    if ((may_be_at_work && worker->pace > kSlowPace) || has_run(*worker)) enforce_limits(worker);
    free_deleted_files(worker);
  }
}

void Supervisor::watch_idle(const WorkerHandle& worker) {
  if (++worker->silent_ticks > kIdleLapseTicks)
    return end(worker, no_worker(*worker, "was stopped, as its program was idle for a minute"));
  if (os::absolute(worker->scratch) != worker->scratch_as_told)
    return end(worker, no_worker(*worker, "was stopped, as the node's folder has been moved"));
  free_deleted_files(worker);
  if (worker->silent_ticks % kIdleLookTicks != 0) return;
  worker->memory.look(os::family_memory(worker->pid));
  if (has_run(*worker)) enforce_limits(worker);
}

// Since this last said so. One that doesn't run can't take more of anything.
bool Supervisor::has_run(Worker& worker) {
  const double used = os::processor_seconds(worker.pid);
  if (used - worker.processor_seconds < kSecondsOfRestingWorker) return false;
  worker.processor_seconds = used;
  return true;
}

void Supervisor::enforce_limits(const WorkerHandle& worker) {
  if (std::exchange(worker->is_being_measured, true)) return;
  const auto use = std::make_shared<WorkerUse>();
  loop_.offload(
      [use, pid = worker->pid, scratch = worker->scratch] { *use = measure_worker(pid, scratch); },
      [this, worker, use] {
        worker->is_being_measured = false;
        if (!is_current(worker)) return;
        const auto excess = excess_of(*use, worker->harmless_bytes, options_, is_trusted(*worker));
        if (!excess) return note_files(worker, use->file_bytes);
        end_as_own_failure(worker, *excess);
      });
}

void Supervisor::end_as_own_failure(const WorkerHandle& worker, std::string_view what_happened) {
  const Status reason = as_own_failure(no_worker(*worker, what_happened));
  spdlog::warn("{}", reason.message);
  end(worker, reason);
}

// The workers that replace those it ends are spared, or a loop might start again for ever beside a
// file that keeps being replaced.
void Supervisor::free_deleted_files(const WorkerHandle& worker) {
  if (!worker->pinned || ++worker->ticks_since_pinned < kPinnedTicks) return;
  const auto pinned = std::exchange(worker->pinned, nullptr);
  const auto is_needed = std::make_shared<bool>();
  loop_.offload([pinned, is_needed] { *is_needed = pinned->hold_needed_space(); },
                [this, worker, pinned, is_needed] {
                  worker->pinned = pinned;
                  worker->ticks_since_pinned = 0;
                  if (!*is_needed || !is_current(worker)) return;
                  spares_until_ = std::chrono::steady_clock::now() + kTimeToReplace;
                  end(worker, no_worker(*worker, "was stopped, to free a deleted file's space"));
                });
}

void Supervisor::ask_for_work(std::function<void(bool)> done) {
  const auto any = std::make_shared<bool>(false);
  const auto one_done = catalog::gather(
      workers_.size() + 1, [any, done = std::move(done)](const Status&) { done(*any); });
  for (const auto& [program, worker] : workers_) {
    net::call(transport_, {self_, program}, HasWork{}, {.timeout = std::chrono::seconds(2)},
              [any, one_done](const Result<bool>& has_work) {
                *any = *any || (has_work.ok() && *has_work);
                one_done({});
              });
  }
  one_done({});
}

// Load can delay an answer for any time, but leaves the worker waiting for a core.
void Supervisor::ping(const WorkerHandle& worker) {
  worker->has_interpreters = family_of(worker->pid).size() > 1;
  const bool is_held = worker->has_interpreters && os::has_paused_descendant(worker->pid);
  worker->held_ticks = is_held ? worker->held_ticks + 1 : 0;
  if (!worker->is_pinged) return await_answer(worker);
  worker->idle_ticks = os::is_runnable(worker->pid) ? 0 : worker->idle_ticks + 1;
}

void Supervisor::await_answer(const WorkerHandle& worker) {
  worker->is_pinged = true;
  transport_.call({{self_, worker->program}, net::kPing}, {.patience = Duration::max()},
                  [this, worker](const Result<Buffer>& answer) {
                    worker->is_pinged = false;
                    worker->idle_ticks = 0;
                    if (!answer.ok() || !is_current(worker)) return;
                    if (!std::exchange(worker->has_answered, true)) trouble_.reset();
                    finish_starting(*worker);
                  });
}

void Supervisor::end(const WorkerHandle& worker, const Status& reason) {
  workers_.erase(worker->program);
  if (worker->pid != 0) ::kill(worker->pid, SIGKILL);
  if (worker->executable) transport_.detach_worker(worker->program, reason);
  if (reason.code == Code::kNoWorker || reason.reason == Reason::kCancelled)
    endings_.emplace_front(worker->program, reason);
  if (endings_.size() > kMaxEndings) endings_.pop_back();
  for (const Done<>& done : std::exchange(worker->waiting, {})) done(reason);
}

Status Supervisor::no_worker(const Worker& worker, std::string_view what_happened) const {
  return fault(Code::kNoWorker, "the worker of {} on node {} {}", worker.label, number(self_),
               what_happened);
}

}  // namespace tarn::node
