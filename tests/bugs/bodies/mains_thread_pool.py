"""A body that waits for a thread pool which main started fails its loop."""

from _serial import check

check(
    r"""
#include <condition_variable>
#include <deque>
#include <future>
#include <thread>

class Pool {
 public:
  void start() { std::thread([this] { while (true) next()(); }).detach(); }
  std::future<double> submit(std::packaged_task<double()> task) {
    const std::lock_guard lock(mutex_);
    posted_.notify_one();
    return tasks_.emplace_back(std::move(task)).get_future();
  }

 private:
  std::packaged_task<double()> next() {
    std::unique_lock lock(mutex_);
    posted_.wait(lock, [this] { return !tasks_.empty(); });
    auto task = std::move(tasks_.front());
    tasks_.pop_front();
    return task;
  }
  std::mutex mutex_;
  std::condition_variable posted_;
  std::deque<std::packaged_task<double()>> tasks_;
};
Pool& pool = *new Pool;

double radiation(Index column) {
  const auto work = [=] { return 2.0 * column; };
#ifdef CONTROL
  return std::async(std::launch::async, work).get();
#else
  return pool.submit(std::packaged_task<double()>(work)).get();
#endif
}

void test() {
  pool.start();
  const auto out = fresh<double>("out", Domain(100));
  tarn::forall(out.domain(), [=](Index k) { out(k) = radiation(k); });
  compare("columns", out.get(), radiation);
}
""",
    limit=30,
)
