#include "worker/replays.hpp"

#include "worker/frames.hpp"

namespace tarn::worker {
namespace {

[[gnu::noipa]] bool call_row(void** exit, const detail::Kernel& kernel, const void* state,
                             const detail::Row& row) {
  if (__builtin_setjmp(exit) != 0) return false;
  kernel.run_row(state, row);
  return true;
}

}  // namespace

bool Replays::run_row(const detail::Kernel& kernel, const void* state, const detail::Row& row) {
  allocations_ = globals::heap::allocations;
  return call_row(exit_.data(), kernel, state, row);
}

void Replays::abandon(Abandoned& into, OpenPiece& piece, Index position, std::uint64_t key) {
  into.push_back(reinterpret_cast<std::uintptr_t>(&piece));
  into.push_back(static_cast<std::uint64_t>(position) << 8 | (known_words_ + 2));
  for (std::size_t k = 0; k < known_words_; ++k) into.push_back(known_[k]);
  into.push_back(key);
  ++piece.holders;
  __builtin_longjmp(exit_.data(), 1);
}

bool Replays::is_bare(const void* return_address) {
  const auto [entry, is_new] = examined_.try_emplace(return_address, false);
  // The frame must be the kernel's own, with the whole body inlined.
  if (is_new)
    entry->second = is_bare_frame(return_address, reinterpret_cast<const void*>(&call_row));
  if (entry->second) bare_ = {return_address, bare_[0]};
  return entry->second;
}

}  // namespace tarn::worker
