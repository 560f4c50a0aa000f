"""A parallel loop ends if its body waits for a flag that another thread of the program sets meanwhile."""

from _serial import check

check(
    r"""
#include <atomic>
#include <thread>

std::atomic<int> loaded;

void test() {
  const auto out = fresh<double>("out", Domain(2));
  std::jthread loader([] {
    std::this_thread::sleep_for(std::chrono::seconds(2));
    loaded = 7;
  });
#ifdef CONTROL
  loader.join();
#endif
  tarn::forall(out.domain(), [=](Index k) {
    for (volatile long tries = 0; loaded == 0;) tries = tries + 1;
    out(k) += loaded;
  });
  compare("values", out.get(), [](Index) { return 7.0; });
}
""",
    may_refuse=False,
    limit=200,
)
