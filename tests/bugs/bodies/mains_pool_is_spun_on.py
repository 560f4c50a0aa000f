"""A body hangs if it waits for a thread of main's without sleeping, and counts its tries or reads the clock.

Promise: docs/program/loops.md, a loop fails if its body "waits for one that `main` started".
Cause: such a wait looks like a long computation to execute/sleep_watch.cpp, which must not refuse those.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <atomic>
#include <thread>

std::atomic<int> asked, answered;

void test() {
  std::thread([] {
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(1))) answered = asked.load();
  }).detach();
  tarn::forall(Domain(2), [](Index) {
    [[maybe_unused]] const int number = ++asked;
#ifndef CONTROL
    for (volatile long tries = 0; answered < number;) tries = tries + 1;
#endif
  });
  compare("requests", asked, 2);
}
""",
    limit=20,
)
