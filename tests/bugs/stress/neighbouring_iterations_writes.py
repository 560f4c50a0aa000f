"""Writes are sent on only after each piece of up to 2,048 iterations, so neighbours that each write a long row get their worker killed.

Promise: "Data beyond --memory changes time only" (docs/guarantees.md). Unsaved writes go to the disk once they pass --memory, and one iteration may write half a million
elements here (docs/program/errors.md, Limits); these write 20,000.

What happens: of a million stations, the first 2,000 each write a series of 20,000 floats, 160 MB in all. The loop fails with "its workers keep ending: the worker ... was
killed for using more than 256 MiB of memory". It shows in every run. The control writes shorter series from stations that are spread evenly.

Expected: the right series.

Cause: IterationWrites::send_if_full is called only from ThreadScheduler::has_room_to_wait (src/worker/execute/thread_scheduler.cpp), between pieces. BodyFibers::end_iteration
adds each iteration's writes to the Outbox, at 20 bytes each, and never looks at its size.
"""

# Open bug: expected to fail.

from _shared import must_fit

must_fit(
    r"""
bool is_right(bool control) {
  constexpr Index kStations = 1'000'000, kActive = 2'000;
  const Index length = control ? 5'000 : 20'000, apart = control ? kStations / kActive : 1;
  const auto series = fresh<float>("series", Domain{kActive, length});
  tarn::forall(Domain{kStations}, [=](Index station) {
    if (station % apart != 0 || station / apart >= kActive) return;
    for (Index k = 0; k < length; ++k) series(station / apart, k) = k % 7;
  });
  return 0 == tarn::reduce(series.domain(), tarn::sum, [=](Index row, Index k) { return int(series(row, k) != k % 7); });
}
""",
    "256M",
)
