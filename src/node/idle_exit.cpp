#include "node/idle_exit.hpp"

#include <unistd.h>

namespace tarn::node {
namespace {

constexpr Duration kIdleTick = std::chrono::milliseconds(100);
constexpr int kIdleTicks = 20;

}  // namespace

IdleExit::IdleExit(Scheduler& scheduler, os::Descriptor shared_file,
                   std::function<bool()> has_clients, Task tidy, Task exit)
    : scheduler_(scheduler),
      shared_file_(std::move(shared_file)),
      has_clients_(std::move(has_clients)),
      tidy_(std::move(tidy)),
      exit_(std::move(exit)) {
  tick();
}

void IdleExit::note_use() { used_since_tick_ = true; }

void IdleExit::tick() {
  if (::lseek(shared_file_.get(), 0, SEEK_END) > 0) return;
  const bool used_here = std::exchange(used_since_tick_, false) || has_clients_();
  if (used_here) {
    os::try_lock(shared_file_, os::Lock::kShared);
  } else {
    os::unlock(shared_file_);
  }
  idle_ticks_ = used_here || os::lock_holder(shared_file_) ? 0 : idle_ticks_ + 1;
  if (idle_ticks_ >= kIdleTicks) return exit_();
  if (idle_ticks_ >= kIdleTicks / 2 && idle_ticks_ % 2 == 0) tidy_();
  scheduler_.after(kIdleTick, [this] { tick(); });
}

}  // namespace tarn::node
