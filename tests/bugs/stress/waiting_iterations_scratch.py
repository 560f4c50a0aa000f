"""A body with 200 KB of scratch space and one scattered read gets its workers killed, as thousands of its iterations are alive at once.

Promise: "Shipping or fetching never changes the output" and "Data beyond --memory changes time only" (docs/guarantees.md); TARN_POLICY "changes time only"
(docs/program/loops.md), and the same page tells users to make scratch space local. The excuse in docs/internals/memory.md, that "a body that allocates for itself ... can take
a worker past it", doesn't fit: a serial loop needs 200 KB, and it is the runtime that multiplies that by up to 16,384 for each thread.

What happens: the loop fails with "its workers keep ending: the worker ... was killed for using more than 256 MiB of memory". With 800 KB of scratch and
--memory 1G, even the operator's workers, which may take 3 GiB, are killed. It shows in every run. With 80 KB it failed in two runs of three, and
succeeded under TARN_POLICY=ship. The control makes the read before it allocates.

Expected: the right values.

Cause: ThreadScheduler::has_room_to_wait and start_rows (src/worker/execute/thread_scheduler.cpp) go on starting iterations while the suspended ones' stacks are small.
They should also stop while the worker is over its allowance, which the pager already measures.
"""

# Open bug: expected to fail.

from _shared import must_fit

must_fit(
    r"""
bool is_right(bool control) {
  constexpr Index kTable = 4'000'000, kStations = 120'000, kDays = 25'000;
  const auto table = fresh<double>("table", Domain{kTable});
  const auto totals = fresh<double>("totals", Domain{kStations});
  tarn::forall(table.domain(), [=](Index k) { table(k) = k % 100; });
  tarn::forall(totals.domain(), [=](Index k) {
    const double early = control ? +table(scramble(k) % kTable) : 0;
    std::vector<double> days(kDays, 1.0);
    days[k % kDays] = control ? early : +table(scramble(k) % kTable);
    double total = 0;
    for (const double day : days) total += day;
    totals(k) = total;
  });
  const std::vector<double> got = totals.get();
  for (Index k = 0; k < kStations; ++k)
    if (got[k] != kDays - 1 + scramble(k) % kTable % 100) return false;
  return true;
}
""",
    "256M",
)
