// What the dense version of a loop's row calls, and its interior.
#include "tarn/detail/dense.hpp"

#include "worker/execute/thread_scheduler.hpp"

namespace tarn::detail::dense {

constinit thread_local Span span;
constinit thread_local Iteration iteration;

void leave_row(Index at, Slot slot, Index distance) {
  worker::ThreadScheduler::current().dense_rows().leave_row(at, slot, distance);
}
void leave_row_for_terms(Index at, Slot slot) {
  worker::ThreadScheduler::current().dense_rows().leave_row_for_terms(at, slot);
}

void examine() {
  worker::ThreadScheduler::current().dense_rows().examine(__builtin_return_address(0));
}

}  // namespace tarn::detail::dense

std::uint64_t tarn_flat_halo(std::uint64_t base, std::uint64_t block, std::uint64_t place,
                             bool /*is_before_row*/) noexcept {
  if (base != 0) [[likely]]
    return base;
  const tarn::worker::InRuntime in_runtime;
  return tarn::worker::ThreadScheduler::current().reads().find_row(
      block >> 32, static_cast<std::uint32_t>(block), place);
}

void tarn_flat_leave_row(tarn::Index at) noexcept {
  tarn::detail::dense::leave_row(at, tarn::detail::kNoSlot, 0);
}
