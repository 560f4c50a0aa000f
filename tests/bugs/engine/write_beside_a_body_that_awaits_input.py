"""Another thread's write only waits while a serial body spends a long time in one call of the system."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <thread>
#include <atomic>
std::atomic<bool> has_begun = false;
void test(const std::string&) {
  const auto pulse = fresh<int>("pulse", Domain{1});
  std::thread other([=] {
    while (!has_begun) usleep(1000);
    try { pulse(0) = 1; } catch (const tarn::Error& error) { show(error); }
  });
  tarn::forall(Domain{1}, [](Index) { has_begun = true, std::srand(1), sleep(35); });
  other.join();
  std::printf("%d", +pulse(0));
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "1", account(done))
