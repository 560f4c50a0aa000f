#include "worker/replays.hpp"

#include "worker/frames.hpp"

namespace tarn::worker {
void Replays::leave() { __builtin_longjmp(exit_.data(), 1); }

bool Replays::is_bare(const void* return_address) {
  const auto [entry, is_new] = examined_.try_emplace(return_address, false);
  // The frame must be the kernel's own, with the whole body inlined.
  if (is_new) entry->second = is_bare_frame(return_address, driver_);
  if (entry->second) bare_ = {return_address, bare_[0]};
  return entry->second;
}

}  // namespace tarn::worker
