#include "worker/execute/executor.hpp"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/os/cpu_time.hpp"
#include "history/use.hpp"
#include "worker/core_sharing.hpp"
#include "worker/execute/guard_page.hpp"
#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {

namespace {

using Convoy = std::span<const std::shared_ptr<ThreadScheduler>>;

constexpr double kUntimedNs = 2e6;  // So that the quickest loops make no system call for it.

// How many of the first share a turn.
std::size_t convoy_size(Convoy parts) {
  const LaunchRef first = parts.front()->launch().ref();
  return std::ranges::find_if(parts,
                              [&](const auto& part) {
                                const LaunchRef ref = part->launch().ref();
                                return ref.workspace != first.workspace ||
                                       ref.number != first.number;
                              }) -
         parts.begin();
}

// A member gets the thread only if those behind it have nothing to do. So their passes over the
// disk keep together, and in memory later loops only fill the earlier ones' waits. Idle helpers
// wait for what has been given away, so that comes first.
bool advance_convoy(Convoy convoy, bool must_wait) {
  for (const auto& member : convoy)
    if (!must_wait && member->launch().handing().pass_on()) return true;
  if (convoy.size() == 1 && convoy.front()->launch().message().members == 1)
    return convoy.front()->advance(must_wait);
  absl::InlinedVector<std::pair<BlockNumber, std::size_t>, 8> order;
  for (std::size_t k = 0; k < convoy.size(); ++k)
    order.emplace_back(convoy[k]->launch().place(), k);
  std::ranges::sort(order);
  return std::ranges::any_of(order, [&](auto next) {
    Launch& launch = convoy[next.second]->launch();
    const Time began = launch.host().loop.now();
    const bool has_worked = convoy[next.second]->advance(must_wait);
    launch.note_turn(launch.host().loop.now() - began);
    return has_worked;
  });
}

// A loop's time counts against it even while it is not held, as leeway is only for small ones.
bool advance_at_pace(Convoy convoy, Leeway& leeway) {
  ThreadScheduler& first = *convoy.front();
  const Host& host = first.launch().host();
  const bool is_held = host.pace.is_held();
  if (is_held && !leeway.allows(first.leeway_had(), host.loop.now()))
    return advance_convoy(convoy, std::ranges::any_of(convoy, &ThreadScheduler::has_loop_to_run));
  if (!is_held && (first.leeway_had() >= Leeway::kOfLoop || first.launch().age_ns() < kUntimedNs))
    return advance_convoy(convoy, false);
  const double before_ns = os::thread_cpu_ns();
  const bool has_worked = advance_convoy(convoy, false);
  const Duration spent(static_cast<Duration::rep>(os::thread_cpu_ns() - before_ns));
  for (const auto& member : convoy) member->leeway_had() += spent;
  if (is_held) leeway.spend(spent);
  return has_worked;
}

}  // namespace

Executor::Executor(IdlePoll& idle_poll, Sampler& sampler) : idle_poll_(idle_poll) {
  std::thread([this, &sampler] {
    sampler.enrol_thread();
    work();
  }).detach();
}

void Executor::start(std::shared_ptr<Launch> launch, bool first) {
  enqueue([this, launch = std::move(launch), first] {
    const auto place = std::ranges::upper_bound(
        launches_, launch->ref(), {}, [](const auto& part) { return part->launch().ref(); });
    launches_.insert(place, std::make_shared<ThreadScheduler>(*this, launch, first));
  });
}

void Executor::post(std::shared_ptr<Launch> launch, std::function<void(ThreadScheduler&)> task) {
  enqueue([this, launch = std::move(launch), task = std::move(task)] {
    const auto found = std::ranges::find_if(
        launches_, [&](const auto& part) { return &part->launch() == launch.get(); });
    if (found != launches_.end() && !launch->is_over()) task(**found);
  });
}

void Executor::wake() {
  enqueue([] {});
}

std::optional<Overrun> Executor::find_overrun(const Launch& launch) {
  if (!is_working_) return std::nullopt;  // It may not even have begun.
  return whereabouts_->find_overrun(launch, launch.host().loop.now());
}

void Executor::enqueue(Task task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    has_tasks_ = true;
  }
  posted_.notify_one();
}

void Executor::work() {
  pthread_setname_np(pthread_self(), ambient::kThreadName);
  PinnedBlocks::take_seat();
  Fibers fibers;
  fibers_ = &fibers;
  whereabouts_.emplace();
  plan_batch_ = std::make_unique_for_overwrite<detail::staged::Batch>();
  plan_batch_->window = {.guard_page = {guard_page()}};
  Courtesy courtesy(Courtesy::Share::kKept);
  Leeway leeway;
  bool busy = false;
  while (true) {
    if (busy) courtesy.offer_core();
    if (!busy && !launches_.empty() && !launches_.front()->launch().host().pace.is_held())
      idle_poll_.begin();
    if (!busy || has_tasks_) run_tasks(!busy, leeway.take_wait());
    std::erase_if(launches_, [](const auto& part) {
      if (!part->launch().is_over()) return false;
      part->launch().blocks().unpin();
      return true;
    });
    busy = false;
    std::size_t loops = 0;
    for (std::span rest(launches_); !rest.empty();) {
      const auto convoy = rest.first(convoy_size(rest));
      rest = rest.subspan(convoy.size());
      const Launch& launch = convoy.front()->launch();
      workspace_.store(launch.ref().workspace, std::memory_order_relaxed);
      const bool must_wait = std::ranges::any_of(convoy, &ThreadScheduler::has_loop_to_run) &&
                             ++loops > launch.pager().affordable_loops();
      busy |= must_wait ? advance_convoy(convoy, true) : advance_at_pace(convoy, leeway);
    }
  }
}

void Executor::run_tasks(bool wait, std::optional<Duration> at_most) {
  std::optional<WakeOnOwnCore> placed;
  if (wait && !has_tasks_ && idle_poll_.own_cores() > 1) placed.emplace(PinnedBlocks::seat());
  std::unique_lock lock(mutex_);
  if (wait) {
    const history::Waiting waiting(history::Use::kNothing);
    is_working_ = false;
    const auto has_any = [this] { return !tasks_.empty(); };
    if (at_most) {
      posted_.wait_for(lock, *at_most, has_any);
    } else {
      posted_.wait(lock, has_any);
    }
    is_working_ = true;
  }
  const std::vector<Task> tasks = std::exchange(tasks_, {});
  has_tasks_ = false;
  lock.unlock();
  placed.reset();
  for (const Task& task : tasks) task();
}

}  // namespace tarn::worker
