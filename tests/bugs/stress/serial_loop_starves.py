"""A serial loop never starts while a few other threads of its program keep running loops.

Promise: "a loop can't starve" (docs/guarantees.md, What a program means; docs/program/loops.md).

What happens: six threads repeat a parallel reduction until the main thread has run one loop of ten iterations, whose body counts in a
static and is therefore serial. That loop waits for a moment at which no other is running, and hundreds of later loops pass it. The program
would never end, so here the threads give up after 30 s, and only then does the serial loop run. It shows in every run. The control is the
same program with a parallel loop in place of the serial one.

Expected: the serial loop waits only for the loops that were running when it was called.

Cause: Workers::wait_for_globals (src/caller/loops/workers.cpp) is a readers-writer lock that always lets in another launch with the same
globals, however long one that needs the workers alone has waited. It should serve launches in the order of their arrival.
"""

# Open bug: expected to fail.

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <atomic>
#include <chrono>
#include <cstdio>
#include <tarn/tarn.hpp>
#include <thread>
using tarn::Index;
using Clock = std::chrono::steady_clock;
static long visits;

int main(int count, char**) {
  tarn::remove("in");
  const auto in = tarn::create<double>("in", tarn::Domain{400'000});
  const auto small_loop = [=] {
    if (count > 1) {
      tarn::forall(tarn::Domain{10}, [=](Index k) { visits += in(k) == 0; });
    } else {
      tarn::reduce(tarn::Domain{10}, tarn::sum, [=](Index k) { return +in(k); });
    }
  };
  small_loop();

  std::atomic<bool> done = false;
  std::atomic<long> loops = 0;
  const auto until = Clock::now() + std::chrono::seconds(30);
  std::vector<std::jthread> threads;
  for (int t = 0; t < 6; ++t) {
    threads.emplace_back([&] {
      for (; !done && Clock::now() < until; ++loops) {
        tarn::reduce(in.domain(), tarn::sum, [=](Index k) {
          double x = in(k) + k;
          for (int j = 0; j < 200; ++j) x = x * 0.999 + 1;
          return x;
        });
      }
    });
  }
  while (loops < 6) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  const auto began = Clock::now();
  const long before = loops;
  small_loop();
  std::printf("%.1f %ld\n", std::chrono::duration<double>(Clock::now() - began).count(), loops - before);
  done = true;
}
"""
)
cluster = Cluster(3)


def wait_of(*words: str) -> tuple[float, int]:
    done = cluster.run(job, *words, limit=90)
    if done.returncode:
        undecided(f"the program exited {done.returncode}: {done.stderr[-200:]}")
    seconds, passed = done.stdout.split()
    return float(seconds), int(passed)


seconds, passed = wait_of()
if passed > 30:
    undecided(f"{passed} loops passed the control")
seconds, passed = wait_of("serial")
verdict(passed <= 30, f"the serial loop waited {seconds} s, while {passed} other loops ended")
