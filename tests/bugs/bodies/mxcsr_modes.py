"""Flush-to-zero that one iteration sets without a call, and a later one resets, doesn't reach those in between.

Promise: docs/program/loops.md, the loop is serial if a body leaves the rounding mode or flush-to-zero changed.
docs/internals/ambient.md excuses this under "Limits".
What happens: iteration 0 turns flush-to-zero on with _MM_SET_FLUSH_ZERO_MODE, and iteration 12 turns it off. With the
cyclic distribution both are in one node's first row, so nothing is noticed, and the other nodes' iterations keep their
subnormals. With the block distribution (the control) the loop is right.
Expected: the plain loop's values, or an error.
How often: always.
Cause: worker/ambient/ambient.cpp reads the register only after a row and before a move. begin_watchfully and
end_iteration_watchfully set Context::attention for thread_local variables, but not for sets_modes_inline_.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <xmmintrin.h>

[[gnu::noipa]] double decayed(double value) { return value * 1e-10; }

void test() {
#ifdef CONTROL
  const Domain cells(1 << 18);
#else
  const Domain cells = Domain(1 << 18).distributed(tarn::Distribution::cyclic);
#endif
  const auto out = fresh<double>("out", cells);
  tarn::forall(cells, [=](Index k) {
    if (k == 0) _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);
    if (k == 12) _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_OFF);
    out(k) = decayed(1e-300);
  });
  compare("flushed values", out.get(), [](Index k) { return k < 12 ? 0.0 : decayed(1e-300); });
}
"""
)
