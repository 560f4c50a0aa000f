"""A body may wait for a long computation on a thread of its own, whatever that is named."""

from _serial import check

check(
    r"""
#include <pthread.h>
#include <ctime>
#include <future>
int calls;
void test() {
  std::thread([] {}).join();
  tarn::forall(Domain(1), [](Index) {
    ++calls;
    std::async(std::launch::async, [] {
#ifndef CONTROL
      pthread_setname_np(pthread_self(), "solver");
      for (const std::time_t end = std::time(nullptr) + 15; std::time(nullptr) < end;) continue;
#endif
    }).get();
  });
  compare("calls", calls, 1);
}
""",
    may_refuse=False,
    limit=90,
)
