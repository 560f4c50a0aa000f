#include "caller/loops/driver.hpp"

#include <semaphore.h>

#include <algorithm>
#include <cerrno>

#include "base/exact/own_arithmetic.hpp"
#include "base/os/signals.hpp"

namespace tarn::loops {
namespace {

constexpr Duration kMoment = std::chrono::milliseconds(1);
// What an operation leaves ready, such as messages to send, is done before the loop is left.
constexpr int kMostTasksOnLeaving = 64;
constexpr std::size_t kMostWokenByLoop = 3;
constexpr std::ptrdiff_t kMostWokenByHelper = 24;

}  // namespace

// It lives on the waiting thread's stack, so telling that thread is the last use of it.
struct Driver::Waiter {
  explicit Waiter(Driver& driver) : driver(driver) { sem_init(&woken, 0, 0); }
  Waiter(const Waiter&) = delete;
  ~Waiter() { sem_destroy(&woken); }

  Driver& driver;
  bool back_to_back = false;
  bool runs_loop = false;
  bool ended = false;  // If it runs the loop.
  sem_t woken{};       // If not.
};

Driver::Driver(net::EventLoop& loop) : loop_(loop) {
  const Lock lock(mutex_);
  const os::SignalsBlocked blocked;  // The program's signals are for its own threads.
  thread_ = std::thread([this] { stand_by(); });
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

Status Driver::wait_for(absl::FunctionRef<void(Waiter*)> start) {
  Waiter waiter(*this);
  const Time now = loop_.now();
  Lock lock(mutex_);
  if (runner_ == std::this_thread::get_id()) {
    return fault(Code::kBusy, "this thread was interrupted in another call to Tarn");
  }
  waiter.back_to_back = now - last_end_ < kMoment;
  waiter.runs_loop = runner_ == std::thread::id();
  ++waiters_;
  if (!waiter.runs_loop) lock.unlock();
  loop_.post([&start, &waiter] { start(&waiter); });
  if (!waiter.runs_loop) {
    while (sem_wait(&waiter.woken) != 0) TARN_CHECK(errno == EINTR);
    return {};
  }
  run_until(lock, waiter.ended);
  if (parked_ || waiters_ > 0) left_alone_.notify_one();
  return {};
}

// Those that the loop's other ready events end are told along with it.
void Driver::end(Waiter& waiter) {
  Driver& driver = waiter.driver;
  driver.ended_.push_back(&waiter);
  if (driver.ended_.size() == 1) driver.loop_.post([&driver] { driver.wake_ended(); });
}

void Driver::wake_ended() {
  std::vector<sem_t*> asleep;
  {
    const Lock lock(mutex_);
    last_end_ = loop_.now();
    waiters_ -= ended_.size();
    if (waiters_ == 0 && ended_.back()->back_to_back && runner_ == thread_.get_id())
      giving_way_ = true;
  }
  for (Waiter* waiter : ended_)
    waiter->runs_loop ? void(waiter->ended = true) : asleep.push_back(&waiter->woken);
  ended_.clear();
  while (asleep.size() > kMostWokenByLoop) {
    const auto first = asleep.end() - std::min(std::ssize(asleep), kMostWokenByHelper);
    loop_.offload(
        [some = std::vector(first, asleep.end())] { std::ranges::for_each(some, sem_post); },
        [] {});
    asleep.erase(first, asleep.end());
  }
  std::ranges::for_each(asleep, sem_post);
}

// `ended` changes only on the loop.
void Driver::run_until(Lock& lock, const bool& ended) noexcept {
  const exact::OwnArithmetic own_arithmetic;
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
