#include "worker/execute/executor.hpp"

#include <algorithm>

#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {

Executor::Executor(IdlePoll& idle_poll) : idle_poll_(idle_poll) {
  std::thread([this] { work(); }).detach();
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
  bool busy = false;
  while (true) {
    if (!busy && !launches_.empty() && !launches_.front()->launch().host().pace.is_held())
      idle_poll_.begin();
    if (!busy || has_tasks_) run_tasks(!busy);
    std::erase_if(launches_, [](const auto& part) {
      if (!part->launch().is_over()) return false;
      part->launch().blocks().unpin();
      return true;
    });
    busy = false;
    std::size_t loops = 0;
    for (const auto& part : launches_) {
      const bool must_wait =
          part->has_loop_to_run() && (++loops > part->launch().pager().affordable_loops() ||
                                      part->launch().host().pace.is_held());
      busy |= part->advance(must_wait);
    }
  }
}

void Executor::run_tasks(bool wait) {
  std::unique_lock lock(mutex_);
  if (wait) {
    is_working_ = false;
    posted_.wait(lock, [this] { return !tasks_.empty(); });
    is_working_ = true;
  }
  const std::vector<Task> tasks = std::exchange(tasks_, {});
  has_tasks_ = false;
  lock.unlock();
  for (const Task& task : tasks) task();
}

}  // namespace tarn::worker
