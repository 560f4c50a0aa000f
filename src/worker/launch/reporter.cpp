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
  answer_after(*budget + late, true);
}

// A worker that is held has no news, and would only be asked again at once.
void Reporter::answer_after(Duration delay, bool may_put_off) {
  launch_.host().loop.after(
      delay, [this, launch = launch_.weak_from_this(), answers = answers_, may_put_off] {
        const auto alive = launch.lock();
        if (!alive || answers != answers_) return;
        may_put_off&& launch_.host().pace.is_held() ? answer_after(kBetweenAnswersWhileHeld, false)
                                                    : answer();
      });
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
  time_iterations();
  time_records();
  const auto measured = host.record_ns.find(&launch_.kernel());
  placement::WorkerLoad load{
      .node = host.self.node,
      .threads = launch_.threads(),
      .is_busy = is_busy,
      .is_scouting = exchange.scouts > 0,
      .is_paced = queues.is_paced(),
      .awaits_sweep = awaits_sweep(),
      .delivered = exchange.delivered(),
      .held_ns = static_cast<float>((host.loop.now() - asked_at_).count()),
      .iterations_left = launch_.pieces() != nullptr ? launch_.pieces()->left() : 0,
      .iteration_ns = iteration_ns_,
      .iteration_cpu_ns = iteration_cpu_ns_,
      .iteration_bytes = iteration_bytes_,
      .records = static_cast<std::int64_t>(queues.iterations()),
      .record_ns = measured != host.record_ns.end() ? measured->second : 0,
      .part_bytes = exchange.part_bytes,
      .ns_per_byte = static_cast<float>(host.link.ns_per_byte())};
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

// Iterations may differ widely, so only the latest count. But those that wait for calls start in
// bursts, as replies come, and are timed over the whole loop.
void Reporter::time_iterations() {
  if (launch_.pieces() == nullptr) return;
  const bool is_alone = launch_.message().members == 1;
  const Checkpoint now{launch_.pieces()->started(),
                       is_alone ? launch_.age_ns() : launch_.turns_ns() / launch_.threads(),
                       cpu_ns(), static_cast<double>(launch_.blocks().bytes_scanned())};
  if (launch_.exchange().awaits_calls) iterations_ = start_;
  const auto count = static_cast<double>(now.count - iterations_.count);
  if (count > 0 && now.ns - iterations_.ns >= kShortestTimedNs) {
    // If the first few have mostly waited, what was used is the launch's set-up, and not their own.
    const double used_ns = now.cpu_ns - iterations_.cpu_ns;
    const bool is_set_up = iteration_ns_ == 0 && 2 * used_ns < now.ns - iterations_.ns;
    iteration_ns_ = static_cast<float>((now.ns - iterations_.ns) / count);
    iteration_cpu_ns_ = is_set_up ? 0 : static_cast<float>(used_ns / count);
    iteration_bytes_ = static_cast<float>(std::max((now.bytes - iterations_.bytes) / count,
                                                   now.bytes / static_cast<double>(now.count)));
    iterations_ = now;
  } else if (launch_.pieces()->left() == 0) {
    iterations_ = now;
  }
}

void Reporter::time_records() {
  const Checkpoint now{launch_.exchange().records_run,
                       static_cast<double>(launch_.exchange().records_ns)};
  if (now.count == records_.count || now.ns - records_.ns < kShortestTimedNs) return;
  const auto latest = static_cast<float>((now.ns - records_.ns) / launch_.threads() /
                                         static_cast<double>(now.count - records_.count));
  float& known = launch_.host().record_ns[&launch_.kernel()];
  known = known == 0 ? latest : (known + latest) / 2;
  records_ = now;
}

}  // namespace tarn::worker
