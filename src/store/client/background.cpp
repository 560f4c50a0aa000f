#include "store/client/background.hpp"

#include <utility>

namespace tarn::store {
namespace {

// Groups finish a vanished caller's work by themselves, so there is no need to wait for long.
constexpr Duration kLongestDrain = std::chrono::seconds(1);

}  // namespace

Task Background::start() {
  ++running_;
  return [this] {
    --running_;
    wake_if_idle();
  };
}

void Background::drain(Done<> done) {
  const std::uint64_t key = ++last_waiter_;
  waiters_.emplace(key, std::move(done));
  // Posted, so as to come after the holds that have just been dropped.
  scheduler_.post(start());
  scheduler_.after(kLongestDrain, [this, key] {
    if (const auto waiter = waiters_.extract(key)) waiter.mapped()(Nothing{});
  });
}

void Background::wake_if_idle() {
  if (running_ > 0) return;
  for (const auto& [key, done] : std::exchange(waiters_, {})) done(Nothing{});
}

}  // namespace tarn::store
