"""A body that keeps crashing in one thread keeps a sound loop of another thread from ever ending.

Promise: "A body that throws, crashes or indexes out of bounds fails only its own loop", and "a loop can't starve" (docs/guarantees.md).

What happens: one thread tries a loop once a second, and catches the error of its crash. Another has a sound reduction of about 3 s. Each crash starts that again, so it
has not ended after 45 s. If the bad body calls _exit, the sound loop fails within seconds, with "its workers keep ending". It shows in every run. In the control the bad body throws.

Expected: the sound loop ends, after a restart or a few.

Cause: Chain::run (src/caller/loops/chain.cpp) stops all of the program's workers after a crash, and nothing protects a loop that has been started again for that reason. It could have the workers to itself for its next
try. Chain::recover also counts workers that another thread's body has ended against this loop.
"""

# Open bug: expected to fail.

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <atomic>
#include <cstdio>
#include <tarn/tarn.hpp>
#include <thread>
using namespace std::chrono_literals;
using tarn::Index;

int main(int count, char**) {
  const bool crashes = count > 1;
  tarn::remove("in");
  const auto in = tarn::create<double>("in", tarn::Domain{400'000});
  std::atomic<bool> done = false;
  const std::jthread unlucky([&] {
    while (!done) {
      try {
        tarn::forall(tarn::Domain{1}, [=](Index) {
          if (crashes) *reinterpret_cast<volatile int*>(8) = 1;
          throw std::runtime_error("unstable");
        });
      } catch (const tarn::Error&) {
      }
      std::this_thread::sleep_for(1s);
    }
  });
  try {
    std::printf("%.0f\n", tarn::reduce(in.domain(), tarn::sum, [=](Index k) {
      if (k % 100 == 0) std::this_thread::sleep_for(5ms);
      return in(k) + 1;
    }));
  } catch (const tarn::Error& error) {
    std::puts(error.what());
  }
  done = true;
}
"""
)
cluster = Cluster(3, "--threads", 2, "--memory", "256M")
if (control := cluster.run(job, limit=45)).stdout != "400000\n":
    undecided(f"the control: {control.stdout} {control.stderr[-200:]}")
done = cluster.run(job, "crash", limit=45)
verdict(done.stdout == "400000\n", f"the sound loop: {done.stdout or done.stderr[-200:]}")
