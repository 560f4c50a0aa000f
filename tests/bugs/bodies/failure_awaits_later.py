"""A loop whose first iteration throws never ends if a later iteration doesn't.

Promise: docs/guarantees.md, "A body that throws ... fails only its own loop, and the error names the loop's line and
the lowest such iteration", and it "computes what it would in a serial loop ... or fails its loop".
What happens: every cell follows its river to the sea. The network is bad: cell 0 points outside it, and two far cells
point at each other. A plain loop stops at once at cell 0. Tarn knows of that failure, but waits for ever for the
iteration on another node that the plain loop never starts, and says nothing.
Expected: the error of index 0.
How often: always.
Cause: a failure is known only to its own worker (Launch::note_failure). The caller waits until all are idle, and
nothing stops an iteration that follows the lowest failure. docs/program/errors.md admits the wait, but not that it may not end.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
void test() {
  constexpr Index n = 300000, kSea = -1;
  const auto next = fresh<Index>("next", Domain(n)), length = fresh<Index>("length", Domain(n));
  tarn::forall(next.domain(), [=](Index k) { next(k) = k == 0 ? -9999 : kSea; });
#ifndef CONTROL
  next(n - 1) = n - 2;
  next(n - 2) = n - 1;
#endif
  try {
    tarn::forall(next.domain(), [=](Index k) {
      Index steps = 0;
      for (Index at = k; at != kSea; at = next(at)) ++steps;
      length(k) = steps;
    });
  } catch (const tarn::Error& error) {
    compare("it names index 0", std::strstr(error.what(), "at index (0)") != nullptr, true);
  }
}
""",
    limit=25,
)
