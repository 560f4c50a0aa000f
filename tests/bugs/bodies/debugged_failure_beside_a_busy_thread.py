"""Under TARN_DEBUG, a failed loop leaves the statics that it changed, if another thread runs meanwhile.

Promise: docs/program/loops.md, "`main` sees the changes if the loop succeeds".
Cause: the bodies run on main's own variables, and their changes can't be told from another thread's. It is the same
under a sanitizer, whose heap is not tracked. See journal/bugs/debugged-loops-keep-statics.md.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <atomic>
#include <stdexcept>
#include <thread>

int visits;
std::atomic<long> ticks;

void test() {
#ifndef CONTROL
  const std::jthread other([](const std::stop_token& stop) {
    while (!stop.stop_requested()) ++ticks;
  });
#endif
  fails("the loop", "no data", [] {
    tarn::forall(Domain(10), [](Index k) {
      ++visits;
      if (k == 5) throw std::runtime_error("no data");
    });
  });
  compare("visits", visits, 0);
}
""",
    env={"TARN_DEBUG": "1"},
)
