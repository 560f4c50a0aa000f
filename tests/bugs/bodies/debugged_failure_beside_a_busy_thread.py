"""A failed loop leaves statics as a plain loop does, and takes back none of another thread's work."""

from _serial import check

check(
    r"""
#include <atomic>
#include <stdexcept>
#include <thread>

int visits;
long seen;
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
#ifndef CONTROL
      for (const long before = ticks; ticks == before;) std::this_thread::yield();
      seen = ticks;
#endif
      if (k == 5) throw std::runtime_error("no data");
    });
  });
  compare("visits", visits, 6);
  compare("the other thread's work", ticks >= seen, true);
}
""",
    env={"TARN_DEBUG": "1"},
)
