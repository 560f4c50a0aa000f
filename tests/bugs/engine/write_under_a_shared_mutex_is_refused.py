"""A thread may write an unrelated array while it holds a mutex that a serial body wants."""

from _bodies import program
from rig import Cluster, undecided, verdict

built = program(
    r"""
#include <atomic>
#include <mutex>
#include <thread>
std::mutex log_mutex, other_mutex;
std::atomic<bool> has_begun = false;
void test(const std::string& how) {
  const auto pulse = fresh<long>("pulse", Domain{1}), a = fresh<long>("a", Domain{100});
  std::thread reporter([=] {
    while (!has_begun) usleep(1000);
    const std::lock_guard lock(how == "control" ? other_mutex : log_mutex);
    try { pulse(0) = 1; } catch (const tarn::Error& error) { show(error); }
  });
  tarn::forall(a.domain(), [=](Index k) {
    has_begun = true, a(k) = std::rand(), usleep(10'000);
    const std::lock_guard lock(log_mutex);
  });
  reporter.join();
  std::printf("%ld", +pulse(0));
}
"""
)
cluster = Cluster(3)
if cluster.run(built, "control").stdout != "1":
    undecided("the control failed")
said = cluster.run(built).stdout
verdict(said == "1", said)
