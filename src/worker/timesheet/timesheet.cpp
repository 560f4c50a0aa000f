#include "worker/timesheet/timesheet.hpp"

#include <numeric>

#include "base/os/cpu_time.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

using history::Use;

template <class Values>
auto& entry_for(Values& values, Use use) {
  return values[static_cast<std::size_t>(use)];
}

// Why a thread of the launch has found nothing to do.
Use idle_use_in(Launch& launch, bool is_idle, const Peers::Call* oldest) {
  if (launch.pieces() != nullptr && launch.pieces()->awaits_sweep()) return Use::kPlan;
  if (is_idle) return launch.exchange().queues().empty() ? Use::kRecords : Use::kPlan;
  if (!launch.exchange().has_credit()) return Use::kCredit;
  if (oldest != nullptr && oldest->is_pure) return Use::kPeers;
  if (launch.blocks().loader().is_reading()) return Use::kDisk;
  return launch.exchange().has_unarrived() ? Use::kCredit
         : oldest != nullptr               ? Use::kPeers
                                           : Use::kNothing;
}

// The kernel says how long threads ran and were ready to. The samples divide the rest.
std::vector<float> split_of(Sample sum, double threads, double seconds) {
  if (sum.seconds == 0) return {};
  const double awake = sum.computing + sum.queued;
  const double stopped = sum.stopped * threads;
  const double asleep = std::max(sum.seconds * threads - stopped - awake, 0.0);
  const double running = std::exchange(entry_for(sum.seen, Use::kComputing), 0);
  entry_for(sum.seen, Use::kBlocked) = std::max(running - awake, 0.0);
  const double seen = std::accumulate(sum.seen.begin(), sum.seen.end(), 0.0);
  for (double& use : sum.seen) use = seen > 0 ? use * asleep / seen : 0;
  if (seen == 0) entry_for(sum.seen, Use::kBlocked) = asleep;
  entry_for(sum.seen, Use::kComputing) = sum.computing;
  entry_for(sum.seen, Use::kCore) = sum.queued;
  entry_for(sum.seen, Use::kStopped) = stopped;
  std::vector<float> split;
  split.reserve(sum.seen.size());
  for (const double use : sum.seen)
    split.push_back(static_cast<float>(use * seconds * threads / (awake + stopped + asleep)));
  return split;
}

}  // namespace

Timesheet::Timesheet(Host& host) : host_(host), began_(host.loop.now()) {}

void Timesheet::review(Launch& launch) {
  if (!std::exchange(is_watched_, true)) {
    launch_ = launch.weak_from_this();
    host_.sampler.watch(shared_from_this());
    stopped_before_ = host_.sampler.recent_stop();
    if (host_.pace.is_held()) take({});
  }
  const std::uint64_t mark = launch.work_mark();
  if ((done_ && mark == done_mark_) || !launch.is_idle()) return;
  host_.sampler.catch_up();
  sum_.add(std::exchange(since_rest_, {}));
  done_ = host_.loop.now();
  done_mark_ = mark;
}

bool Timesheet::take(const Sample& sample) {
  const bool was_held = std::exchange(is_held_, host_.pace.is_held());
  if (is_held_ && !was_held) {
    host_.pace.on_next_release([sheet = weak_from_this()] {
      if (const auto alive = sheet.lock(); alive && alive->is_held_)
        alive->host_.sampler.catch_up();
    });
  }
  if (is_save_) {
    sum_.add(sample);
    return true;
  }
  const std::shared_ptr<Launch> launch = launch_.lock();
  if (!launch || launch->is_over()) return false;
  const bool is_idle = launch->is_idle();
  const Peers::Call* oldest = launch->peers().oldest_call();
  Sample own = sample;
  const double idle = std::exchange(entry_for(own.seen, Use::kNothing), 0);
  entry_for(own.seen, idle_use_in(*launch, is_idle, oldest)) += idle;
  if (was_held) {
    own.seen = {};
    entry_for(own.seen, Use::kTurn) = own.seconds * host_.threads;
  }
  if (oldest != nullptr) {
    awaited_[oldest->request.to.node] +=
        (entry_for(own.seen, Use::kPeers) + entry_for(own.seen, Use::kCredit)) / host_.threads;
  }
  since_rest_.add(own);
  return !is_idle;
}

history::Part Timesheet::common_part(Time done, const Sample& sum) const {
  const auto in_cores = [&](double seconds) {
    return static_cast<float>(seconds > 0 ? seconds / sum.machine_seconds : 0);
  };
  return {.node = host_.self.node,
          .threads = host_.threads,
          .done = {done},
          .done_ns = done.time_since_epoch().count(),
          .seconds = std::chrono::duration<float>(done - began_).count(),
          .stopped_before_s = static_cast<float>(stopped_before_),
          .cores = {in_cores(sum.helpers), in_cores(sum.node), in_cores(sum.others),
                    in_cores(sum.stolen)},
          .bytes_sent = bytes_sent_,
          .bytes_fetched = bytes_fetched_};
}

history::Part Timesheet::part_in(Launch& launch) const {
  const bool is_done = done_ && launch.work_mark() == done_mark_;
  Sample sum = sum_;
  if (!is_done) sum.add(since_rest_);
  history::Part part = common_part(is_done ? *done_ : host_.loop.now(), sum);
  part.split = split_of(sum, host_.threads, part.seconds);
  if (!part.split.empty())
    part.resting_s = entry_for(part.split, Use::kRecords) / static_cast<float>(host_.threads);
  part.work = launch.exchange().records_run;
  if (const Pieces* pieces = launch.pieces())
    part.work += launch.sweeps() != nullptr ? launch.sweeps()->started() : pieces->started();
  for (const auto& [node, seconds] : awaited_) {
    if (seconds <= part.awaited_s) continue;
    part.awaited = node;
    part.awaited_s = static_cast<float>(seconds);
  }
  return part;
}

void Timesheet::Encoding::count(int sign) const {
  sheet_.task_ns_ += sign * (sheet_.host_.loop.now() - sheet_.began_).count();
  sheet_.task_cpu_ns_ += sign * static_cast<std::int64_t>(os::thread_cpu_ns());
  sheet_.task_waits_ns_ += sign * history::Waiting::total.count();
}

void Timesheet::begin_save() {
  host_.sampler.watch(shared_from_this());
  is_save_ = true;
  stopped_before_ = host_.sampler.recent_stop();
}

// A thread that has no lot waits for earlier ones' uploads, which hold the next order back.
history::Part Timesheet::part_in_lots(std::uint64_t iterations) const {
  Sample sum = sum_;
  entry_for(sum.seen, Use::kUploading) += std::exchange(entry_for(sum.seen, Use::kNothing), 0);
  history::Part part = common_part(host_.loop.now(), sum);
  part.split = split_of(sum, host_.threads, part.seconds);
  part.work = iterations;
  return part;
}

// A thread that has no task is taken to wait for uploads, which are what holds tasks back.
history::Part Timesheet::part_in_save(std::size_t bytes) {
  host_.sampler.catch_up();
  is_save_ = false;
  history::Part part = common_part(host_.loop.now(), sum_);
  part.work = bytes;
  part.split.resize(history::kUses);
  double left = static_cast<double>(part.seconds) * host_.threads;
  const auto give = [&](Use use, double seconds) {
    seconds = std::clamp(seconds, 0.0, left);
    entry_for(part.split, use) = static_cast<float>(seconds);
    left -= seconds;
  };
  const auto seconds_of = [](std::int64_t ns) { return static_cast<double>(ns) * 1e-9; };
  give(Use::kEncoding, seconds_of(task_cpu_ns_));
  give(Use::kStopped, sum_.stopped * host_.threads);
  give(Use::kDisk, seconds_of(task_waits_ns_));
  give(Use::kCore,
       seconds_of(task_ns_ - task_cpu_ns_ - task_waits_ns_) - sum_.stopped * host_.threads);
  give(Use::kUploading, left);
  return part;
}

}  // namespace tarn::worker
