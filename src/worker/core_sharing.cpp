#include "worker/core_sharing.hpp"

#include <sched.h>
#include <unistd.h>

#include <algorithm>

#include "base/os/process.hpp"

namespace tarn::worker {
namespace {

constexpr Duration kBetweenOffers = std::chrono::microseconds(300);
// An event loop gives the core back sooner than this.
constexpr Duration kLongAbsence = std::chrono::microseconds(1500);
// And so do the worker's own threads. A longer absence has only served other programs.
constexpr Duration kAbsenceInCrowd = std::chrono::milliseconds(20);
constexpr int kPausePerAbsence = 8;
constexpr Duration kLongestPauseOfOffers = std::chrono::seconds(5);

}  // namespace

void Courtesy::offer_core() {
  const Time offered = std::chrono::steady_clock::now();
  if (offered < next_) return;
  ::sched_yield();
  const Time back = std::chrono::steady_clock::now();
  const bool pauses = back - offered > (share_ == Share::kKept ? kLongAbsence : kAbsenceInCrowd);
  next_ = back + (pauses ? std::min(kPausePerAbsence * (back - offered), kLongestPauseOfOffers)
                         : kBetweenOffers);
}

// Each worker starts its count elsewhere, or small loops of all programs would meet on one core.
WakeOnOwnCore::WakeOnOwnCore(std::size_t seat) : cores_(os::allowed_cores()) {
  static const std::size_t kFirst = ::getpid();
  os::keep_to_cores({&cores_[(kFirst + seat) % cores_.size()], 1});
}

WakeOnOwnCore::~WakeOnOwnCore() { os::keep_to_cores(cores_); }

}  // namespace tarn::worker
