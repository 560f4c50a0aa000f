"""A loop hangs if an iteration after the first sets a global from a remote element, and the next need it in order to end.

Promise: docs/program/loops.md, "A body that writes a static makes its loop run serially".
Cause: that iteration is suspended at its read, and the next never gives the thread back. Only the first is spared
(BodyFibers::may_suspend). A watchdog can't tell such a loop from one with long iterations, which it would make serial.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
double time_step;

void test() {
  constexpr Index n = 300000;
  const auto speed = fresh<double>("speed", Domain(n)), steps = fresh<double>("steps", Domain(n));
  speed.put(std::vector(n, 4.0));
  tarn::forall(speed.domain(), [=](Index k) {
#ifdef CONTROL
    if (k == 1) time_step = 1 / speed(0);
#else
    if (k == 1) time_step = 1 / speed(n - 1);
#endif
    int count = 0;
    for (double time = 0; k > 0 && time < 1; time += time_step) ++count;
    steps(k) = count;
  });
  compare("steps", steps.get(), [](Index k) { return k > 0 ? 4.0 : 0.0; });
}
""",
    limit=15,
)
