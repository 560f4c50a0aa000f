"""Flush-to-zero that one iteration sets without a call reaches the next, also if a later one resets it."""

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
