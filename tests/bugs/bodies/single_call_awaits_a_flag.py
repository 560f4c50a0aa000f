"""An `on` outside any body ends if it waits for a flag that another thread of the program sets meanwhile."""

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
  const int seen = tarn::on(out(0), [] {
    for (volatile long tries = 0; loaded == 0;) tries = tries + 1;
    return loaded.load();
  });
  compare("the flag", seen, 7);
}
""",
    may_refuse=False,
    limit=200,
    core_limit=25,
)
