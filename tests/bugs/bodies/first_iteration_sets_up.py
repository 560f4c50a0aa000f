"""A loop hangs for ever if iteration 0 sets a global from a remote element, and the rest need it to end.

Promise: docs/program/loops.md, "A body that writes a static makes its loop run serially"; journal/scratch-space.md
guards this very body, but only in segments.
What happens: iteration 0 is suspended at its read, before its write. Iteration 1 starts on the same thread with a time
step of 0, and never gives the thread back. So the write that would make the loop serial is never reached.
Expected: the plain loop's values.
How often: always, when the element is on another node.
Cause: the parallel try has no watchdog (worker/segments.cpp has the only one), and a suspended lower iteration can't
resume while a higher one spins (worker/execute/thread_scheduler.cpp).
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
    if (k == 0) time_step = 1 / speed(0);
#else
    if (k == 0) time_step = 1 / speed(n - 1);
#endif
    int count = 0;
    for (double time = 0; time < 1; time += time_step) ++count;
    steps(k) = count;
  });
  compare("steps", steps.get(), [](Index) { return 4.0; });
}
""",
    limit=30,
)
