"""A body that spins for a thread of main's gets its answer, also if it counts its tries."""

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
    may_refuse=False,
    limit=20,
)
