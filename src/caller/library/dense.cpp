// What the dense version of a loop's row calls.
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
