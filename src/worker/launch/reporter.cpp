#include "worker/launch/reporter.hpp"

#include "worker/launch/launch.hpp"
#include "worker/library_files.hpp"
#include "worker/statics.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kQueuesReported = 64;
constexpr int kGrainsInBudget = 4;
constexpr Duration kBetweenAnswersWhileHeld = std::chrono::milliseconds(500);
constexpr double kShortestTimedNs = 1e6;
// A loop's last few records mostly wait for their blocks, and the next loop's routes rest on this.
constexpr double kRecordsRememberedNs = 100e6;

}  // namespace

Reporter::Reporter(Launch& launch)
    : launch_(launch),
      timesheet_(std::make_shared<Timesheet>(launch.host())),
      spills_before_(launch.host().cache.pager().spills()),
      start_{.cpu_ns = cpu_ns()} {}

void Reporter::ask(std::optional<Duration> budget, Done<Outcome> done) {
  Scheduler& loop = launch_.host().loop;
  askers_.push_back(std::move(done));
  asked_at_ = loop.now();
  if (budget) launch_.host().link.refresh();
  review();
  if (askers_.empty() || !budget) return;
  // Most launches end sooner. Their timers then go off together, and wake the loop once.
  const Duration grain = *budget / kGrainsInBudget + Duration(1);
  const Duration late = grain - (asked_at_ + *budget).time_since_epoch() % grain;
  // The first half of a round predicts the second, so that no answer is without a check.
  loop.after(*budget / 2 + late, unless_answered([this, rest = *budget / 2] {
    measure();
    answer_after(rest);
  }));
}

// A worker that is held has no news, and would only be asked again at once.
void Reporter::answer_after(Duration delay) {
  launch_.host().pace.after(delay, std::max(launch_.age(), kBetweenAnswersWhileHeld),
                            unless_answered([this] { answer(); }));
}

Task Reporter::unless_answered(Task task) {
  return [this, launch = launch_.weak_from_this(), answers = answers_, task = std::move(task)] {
    if (const auto alive = launch.lock(); alive && answers == answers_) task();
  };
}

void Reporter::review() {
  launch_.shared_sweep().review();
  timesheet_->review(launch_);
  if (!askers_.empty() &&
      (launch_.is_over() || launch_.is_idle() || launch_.exchange().has_forecast()))
    answer();
}

// Work arrives only on this thread, so a worker that is idle stays so while it answers.
void Reporter::answer() {
  ++answers_;
  const bool is_idle = launch_.is_idle();
  // A body may be waiting for a thread of its own that has written one.
  if (!is_idle && launch_.pieces() != nullptr) statics::heed_write(launch_);
  Outcome outcome = is_idle ? launch_.outcome() : launch_.failure_so_far();
  if (launch_.is_over()) {
    outcome = launch_.why_over();
  } else if (!is_idle || launch_.has_added_work() || launch_.exchange().delivered() > 0 ||
             awaits_sweep()) {
    outcome.load_report = {{load(!is_idle)}, launch_.exchange().take_forecast()};
  }
  outcome.parts = {timesheet_->part_in(launch_)};
  outcome.has_spilled = launch_.pager().spills() > spills_before_;
  // An idle worker may be running others' calls.
  if (!launch_.is_over() && launch_.message().job.watched_after)
    outcome.overrun = launch_.host().find_overrun(launch_);
  exit_if_libraries_changed();
  for (const Done<Outcome>& done : std::exchange(askers_, {})) done(outcome);
}

bool Reporter::awaits_sweep() const {
  return !launch_.exchange().queues().empty() || launch_.resumption().is_held() ||
         (launch_.pieces() != nullptr && launch_.pieces()->awaits_sweep());
}

placement::WorkerLoad Reporter::load(bool is_busy) {
  Host& host = launch_.host();
  Exchange& exchange = launch_.exchange();
  const exchange::BlockQueues& queues = exchange.queues();
  measure();
  const auto measured = host.record_times.find(&launch_.kernel());
  const Pieces* const pieces = launch_.pieces();
  placement::WorkerLoad load{
      .node = host.self.node,
      .threads = launch_.threads(),
      .is_busy = is_busy,
      .is_scouting = exchange.scouts > 0,
      .is_paced = queues.is_paced(),
      .awaits_sweep = awaits_sweep(),
      .delivered = exchange.delivered(),
      .held_ns = static_cast<float>((host.loop.now() - asked_at_).count()),
      .iterations_left = pieces != nullptr ? pieces->left() : 0,
      .iteration_ns = iteration_time_.ns(),
      .iteration_cpu_ns = iteration_cpu_time_.ns(),
      .iteration_bytes = iteration_bytes_,
      .records = static_cast<std::int64_t>(queues.iterations()),
      .record_ns = measured != host.record_times.end() ? measured->second.ns() : 0,
      .part_bytes = exchange.part_bytes,
      .ns_per_byte = static_cast<float>(host.link.ns_per_byte())};
  // The latest block is open for iterations that have yet to start.
  if (load.iterations_left > 0)
    load.opening_ns = static_cast<float>(
        launch_.blocks().opening().ns() / launch_.threads() /
        static_cast<double>(pieces->started() + pieces->layout().block_elements()));
  launch_.shared_sweep().describe(load);
  load.run = {static_cast<double>(exchange.records_run),
              static_cast<double>(exchange.records_awake_ns)};
  if (load.is_paced || load.records == 0) return load;
  for (const auto& [key, count] : queues.longest(kQueuesReported)) {
    const placement::BlockRef block = key.type.block(key.block);
    load.longest_queues.try_emplace(block, exchange.demand_for(block, 0))
        .first->second.iterations += static_cast<float>(count);
  }
  return load;
}

// The process's time says nothing of one loop among several.
double Reporter::cpu_ns() const {
  return launch_.message().members == 1 ? launch_.host().idle_poll.working_cpu_ns()
                                        : launch_.turns_ns();
}

void Reporter::measure() {
  if (launch_.pieces() != nullptr) time_iterations();
  time_records();
}

// Iterations may differ widely, so only the latest count. But those that wait for calls start in
// bursts, as replies come, and are timed over the whole loop.
void Reporter::time_iterations() {
  const double threads = launch_.threads();
  const double had_ns =
      launch_.message().members == 1 ? launch_.age_ns() : launch_.turns_ns() / threads;
  const double opening_ns = launch_.blocks().opening().ns();
  const Checkpoint now{launch_.pieces()->started(), had_ns - opening_ns / threads,
                       cpu_ns() - opening_ns,
                       static_cast<double>(launch_.blocks().bytes_scanned())};
  const double since_ns = now.ns - iterations_.ns;
  const bool have_started = now.count > iterations_.count;
  // If none has started for as long again, the last ones are long, unless they mostly wait.
  const bool are_long = last_started_.count > 0 && 2 * since_ns >= last_started_.ns &&
                        2 * (now.cpu_ns - iterations_.cpu_ns) >= since_ns &&
                        launch_.pieces()->left() > 0 && launch_.host().is_running(launch_);
  if (since_ns < kShortestTimedNs || !(have_started || are_long)) {
    if (launch_.pieces()->left() == 0) iterations_ = now;
    return;
  }
  const Checkpoint& last = launch_.exchange().awaits_calls ? start_ : iterations_;
  const double ns = now.ns - last.ns;
  if (have_started) last_started_ = {static_cast<double>(now.count - last.count), ns};
  const double count = last_started_.count;
  iteration_time_.check({count, ns});
  // The process also works for others, and on what its threads wait for.
  iteration_cpu_time_.check({count, std::clamp(now.cpu_ns - last.cpu_ns, 0.0, ns * threads)});
  iteration_bytes_ = static_cast<float>(
      std::max((now.bytes - last.bytes) / count, now.bytes / static_cast<double>(now.count)));
  if (have_started) iterations_ = now;
}

void Reporter::time_records() {
  const Checkpoint now{launch_.exchange().records_run,
                       static_cast<double>(launch_.exchange().records_ns)};
  if (now.count == records_.count || now.ns - records_.ns < kShortestTimedNs) return;
  launch_.host()
      .record_times.try_emplace(&launch_.kernel(), kRecordsRememberedNs)
      .first->second.check({static_cast<double>(now.count - records_.count),
                            (now.ns - records_.ns) / launch_.threads()});
  records_ = now;
}

}  // namespace tarn::worker
