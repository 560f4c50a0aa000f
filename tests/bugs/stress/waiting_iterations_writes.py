"""The writes of suspended iterations are not counted, so a loop whose iterations each write a short row gets its workers killed.

Promise: "Data beyond --memory changes time only" (docs/guarantees.md). One iteration may write "one [element] for each 512 bytes of a node's --memory", here
half a million (docs/program/errors.md, Limits); these write 1,000. docs/internals/memory.md gives "parked fibers, buffered writes" a quarter of the allowance.

What happens: each of 60,000 iterations writes a row of 1,000 floats, and then corrects its first element by one scattered read. Up to 16,384 iterations on
each thread wait for that read, each with its row of unsent writes. The loop fails with "its workers keep ending: the worker ... was killed for using more than
256 MiB of memory". It shows in every run. The control makes the read before the writes.

Expected: the right rows.

Cause: ThreadScheduler::has_room_to_wait (src/worker/execute/thread_scheduler.cpp) counts only Fibers::parked_bytes(), the copied stacks, and not the
HeldWrites of the suspended iterations (src/worker/execute/iteration_writes.cpp).
"""

# Open bug: expected to fail.

from _shared import must_fit

must_fit(
    r"""
bool is_right(bool control) {
  constexpr Index kTable = 4'000'000, kLength = 1'000;
  const Index rows = 60'000;
  const auto table = fresh<float>("table", Domain{kTable});
  const auto series = fresh<float>("series", Domain{rows, kLength});
  tarn::forall(table.domain(), [=](Index k) { table(k) = k % 100; });
  tarn::forall(Domain{rows}, [=](Index row) {
    const float early = control ? +table(scramble(row) % kTable) : 0;
    for (Index k = 0; k < kLength; ++k) series(row, k) = k;
    series(row, 0) = series(row, 1) + (control ? early : +table(scramble(row) % kTable));
  });
  return 0 == tarn::reduce(series.domain(), tarn::sum, [=](Index row, Index k) {
    return int(series(row, k) != (k > 0 ? k : 1 + scramble(row) % kTable % 100));
  });
}
""",
    "256M",
)
