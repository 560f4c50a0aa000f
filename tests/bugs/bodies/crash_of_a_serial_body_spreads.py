"""A program goes on after its serial loop has crashed on another thread, or with a mutex held."""

# Open bug: expected to fail.

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <sys/stat.h>
#include <mutex>
#include <thread>
std::mutex mutex;
void test(const std::string& how) {
  const bool is_on_thread = how == "thread";
  try {
    tarn::forall(Domain{1}, [=](Index) {
      umask(022);  // Only the program can run it.
      const std::lock_guard lock(mutex);
      is_on_thread ? std::thread(std::abort).join() : std::abort();
    });
  } catch (const std::exception&) { std::printf("%s", mutex.try_lock() ? "free" : "locked"); }
}
"""
)
cluster = Cluster(3)
runs = [cluster.run(built, how) for how in ("thread", "own")]
verdict(all(done.stdout == "free" for done in runs), "; ".join(map(account, runs)))
