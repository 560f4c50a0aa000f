#include "net/event_loop.hpp"

#include <pthread.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <random>
#include <system_error>
#include <thread>
#include <vector>

#include "net/offloaded_work.hpp"

namespace tarn::net {
namespace {

// With fewer cores, handing work to another thread costs more than it gains.
constexpr unsigned kLeastCoresForMovers = 4;
constexpr unsigned kMostMovers = 8;

// Asio's pool starts all its threads at once, and a thousand idle nodes can't afford that.
class LazyPool {
 public:
  LazyPool(const char* name, unsigned max_threads) : name_(name), max_threads_(max_threads) {}

  unsigned max_threads() const { return max_threads_; }

  void submit(Task task) {
    {
      const std::lock_guard lock(mutex_);
      tasks_.push_back(std::move(task));
      if (tasks_.size() > idle_) grow();
    }
    ready_.notify_one();
  }

  void start_threads(unsigned count) {
    const std::lock_guard lock(mutex_);
    for (; count > 0; --count) grow();
  }

 private:
  void grow() {
    if (threads_.size() == max_threads_) return;
    try {
      threads_.emplace_back([this](const std::stop_token& stop) { work(stop); });
    } catch (const std::system_error&) {
      // Other processes have used up the account's tasks. The threads that it has must do.
      if (threads_.empty()) throw;
    }
  }

  void work(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), name_);
    const std::stop_callback on_stop(stop, [this] {
      const std::lock_guard lock(mutex_);
      ready_.notify_all();
    });
    while (const Task task = take(stop)) task();
  }

  Task take(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    ++idle_;
    ready_.wait(lock, [&] { return !tasks_.empty() || stop.stop_requested(); });
    --idle_;
    if (stop.stop_requested()) return nullptr;
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    return task;
  }

  const char* name_;
  unsigned max_threads_;
  std::mutex mutex_;
  std::condition_variable ready_;  // The kind that heeds a stop token wakes with a mutex held.
  std::deque<Task> tasks_;
  std::size_t idle_ = 0;
  std::vector<std::jthread> threads_;
};

std::mt19937_64 seeded_generator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

struct EventLoop::State {
  State(unsigned max_offload_threads, unsigned cores)
      : pool("tarn-offload", max_offload_threads),
        movers("tarn-mover", cores < kLeastCoresForMovers ? 0 : std::min(cores / 2, kMostMovers)) {}

  Task then_on_loop(Task work, Task then) {
    return [this, work = std::move(work), then = std::move(then)]() mutable {
      {
        const std::shared_lock running(offloaded_work());
        work();
      }
      // What the work captured may belong to the loop, so it is released there.
      asio::post(context, [work = std::move(work), then = std::move(then)] { then(); });
    };
  }

  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> keep_running{context.get_executor()};
  std::mt19937_64 generator = seeded_generator();
  LazyPool pool;
  LazyPool movers;
};

EventLoop::EventLoop(unsigned max_offload_threads, unsigned cores)
    : state_(std::make_unique<State>(max_offload_threads, cores)) {}

EventLoop::~EventLoop() = default;

void EventLoop::start_threads(unsigned count) {
  state_->pool.start_threads(count);
  state_->movers.start_threads(1);
}

void EventLoop::run() {
  context().run();
  context().restart();
}

void EventLoop::run_one() { context().run_one(); }

bool EventLoop::run_one_if_ready() { return context().poll_one() > 0; }

void EventLoop::stop() { context().stop(); }

Time EventLoop::now() const { return std::chrono::steady_clock::now(); }

std::uint32_t EventLoop::unix_seconds() const {
  const auto now = std::chrono::system_clock::now();
  return static_cast<std::uint32_t>(std::chrono::system_clock::to_time_t(now));
}

std::uint64_t EventLoop::random() { return state_->generator(); }

void EventLoop::post(Task task) { asio::post(context(), std::move(task)); }

void EventLoop::after(Duration delay, Task task) {
  auto timer = std::make_unique<asio::steady_timer>(context(), delay);
  asio::steady_timer& waiting = *timer;
  waiting.async_wait(
      [timer = std::move(timer), task = std::move(task)](std::error_code /*error*/) { task(); });
}

void EventLoop::offload(Task work, Task then) {
  state_->pool.submit(state_->then_on_loop(std::move(work), std::move(then)));
}

bool EventLoop::has_movers() const { return state_->movers.max_threads() > 0; }

void EventLoop::offload_to_mover(Task work, Task then) {
  state_->movers.submit(state_->then_on_loop(std::move(work), std::move(then)));
}

asio::io_context& EventLoop::context() { return state_->context; }

}  // namespace tarn::net
