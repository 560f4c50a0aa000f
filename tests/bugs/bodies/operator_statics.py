"""Some of what a user's operator writes to a static is lost.

Promise: docs/program/loops.md, `main` "sees the changes" to statics "if the loop succeeds"; docs/program/reductions.md,
in other ways a reduce "is a forall".
What happens: the operator counts its calls. The loop runs serially and says so, but the count is short: the last
merges are made in the caller, and the worker's copy of the static then overwrites theirs.
Expected: n - 1 calls, or an error.
How often: whenever the number of runs of 2,048 values is not a power of two.
Cause: caller/library/launches.cpp. loop_over's `conclude` merges before run() calls globals::take_back.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
long merges = 0;

void test() {
#ifdef CONTROL
  constexpr Index n = 4 * 2048;
#else
  constexpr Index n = 63 * 2048;
#endif
  tarn::reduce(Domain(n), [](double a, double b) { return ++merges, a + b; }, [](Index) { return 1.0; });
  compare("merges", merges, n - 1);
}
"""
)
