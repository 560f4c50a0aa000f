#include "caller/loops/turns.hpp"

namespace tarn::loops {

Turns::Lease Turns::wait(const worker::Job& job, bool alone) {
  const std::thread::id nobody;
  std::unique_lock lock(mutex_);
  if (lone_user_ != std::this_thread::get_id()) {
    changed_.wait(lock, [&, ticket = asked_++] {
      return ticket == given_ &&
             (users_ == 0 || (!alone && lone_user_ == nobody && globals_ == job.globals &&
                              process_ == job.ambient.process));
    });
    ++given_;
    if (alone) lone_user_ = std::this_thread::get_id();
    globals_ = job.globals;
    process_ = job.ambient.process;
    changed_.notify_all();
  }
  ++users_;
  return {this, [this](void*) {
            const std::lock_guard relock(mutex_);
            if (--users_ > 0) return;
            lone_user_ = {};
            changed_.notify_all();
          }};
}

}  // namespace tarn::loops
