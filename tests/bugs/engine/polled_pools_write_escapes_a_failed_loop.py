"""A pool's write, for a body that polls for it, doesn't outlive the failed loop, even if the array is a global."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <atomic>
#include <thread>
tarn::Array<int, 1> a;
std::atomic<int> stage = 0;
void await(int wanted) {
  while (stage < wanted) std::this_thread::sleep_for(std::chrono::milliseconds(100));
}
void test(const std::string&) {
  a = fresh<int>("a", Domain{1});
  std::thread pool([] {
    await(1);
    try { a(0) = 1; } catch (const tarn::Error&) {}
    stage = 2;
  });
  try {
    tarn::forall(Domain{1}, [](Index) {
      stage = 1;
      await(2);
      throw std::runtime_error("a bad column");
    });
  } catch (const tarn::VariablesChanged&) {}
  pool.join();
  std::printf("%d", +a(0));
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "0", account(done))
