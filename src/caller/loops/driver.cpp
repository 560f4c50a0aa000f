#include "caller/loops/driver.hpp"

#include <pthread.h>

#include <csignal>

namespace tarn::loops {
namespace {

constexpr Duration kMoment = std::chrono::milliseconds(1);
// What an operation leaves ready, such as messages to send, is done before the loop is left.
constexpr int kMostTasksOnLeaving = 64;

}  // namespace

struct Driver::Waiter {
  bool back_to_back = false;
  bool ended = false;  // Written on the loop, with the mutex.
  std::condition_variable woken;
};

Driver::Driver(net::EventLoop& loop) : loop_(loop) {
  const Lock lock(mutex_);
  thread_ = std::thread([this] {
    sigset_t all;  // The program's signals are for its own threads.
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    stand_by();
  });
}

Driver::~Driver() {
  {
    const Lock lock(mutex_);
    stopping_ = true;
    if (runner_ == thread_.get_id()) loop_.post([this] { giving_way_ = true; });
  }
  left_alone_.notify_one();
  thread_.join();
}

Status Driver::wait_for(std::function<void(const Task&)> start) {
  const auto waiter = std::make_shared<Waiter>();
  Lock lock(mutex_);
  if (runner_ == std::this_thread::get_id()) {
    return fault(Code::kBusy, "this thread was interrupted in another call to Tarn");
  }
  waiter->back_to_back = loop_.now() - last_end_ < kMoment;
  ++waiters_;
  loop_.post([this, waiter, start = std::move(start)] { start([this, waiter] { end(*waiter); }); });
  if (runner_ != std::thread::id()) {
    waiter->woken.wait(lock, [&] { return waiter->ended; });
    return {};
  }
  run_until(lock, waiter->ended);
  if (parked_ || waiters_ > 0) left_alone_.notify_one();
  return {};
}

void Driver::end(Waiter& waiter) {
  {
    const Lock lock(mutex_);
    waiter.ended = true;
    last_end_ = loop_.now();
    if (--waiters_ == 0 && waiter.back_to_back && runner_ == thread_.get_id()) giving_way_ = true;
  }
  waiter.woken.notify_one();
}

// `ended` changes only on the loop.
void Driver::run_until(Lock& lock, const bool& ended) noexcept {
  runner_ = std::this_thread::get_id();
  lock.unlock();
  while (!ended) loop_.run_one();
  for (int task = 0; task < kMostTasksOnLeaving && loop_.run_one_if_ready(); ++task) {
  }
  lock.lock();
  runner_ = {};
}

void Driver::stand_by() {
  Lock lock(mutex_);
  while (!stopping_) {
    if (runner_ != std::thread::id()) {
      parked_ = true;
      left_alone_.wait(lock);
      parked_ = false;
      // Or it would be woken after every operation.
      if (!stopping_ && runner_ != std::thread::id()) left_alone_.wait_for(lock, kMoment);
    } else if (waiters_ == 0 && loop_.now() < last_end_ + kMoment) {
      left_alone_.wait_until(lock, last_end_ + kMoment);
    } else {
      giving_way_ = false;
      run_until(lock, giving_way_);
    }
  }
}

}  // namespace tarn::loops
