"""Of more than 4,096 writers that wait for an exclusive step, the rest get an error after 30 s.

Promise: "Other writers of those arrays then wait" (docs/program/steps.md); with every majority up there is no error but Conflict (docs/guarantees.md). docs/program/errors.md has no such limit.

What happens: 4,200 threads each add one to a counter, while an exclusive step holds its array for 40 s. 4,096 wait and succeed, and the others throw "too many requests are waiting for a
lock or a commit". 200 programs of 32 threads would do the same. It shows in every run.

Expected: all wait, and the counter reaches 4,200.

Cause: Waiters::admit (src/store/blocks/waiters.cpp) answers kBusy, and Cluster::on_reply (src/store/client/cluster.cpp) repeats a refused call only until its deadline, though the group is serving.
"""

# Open bug: expected to fail.

from rig import Cluster, program, verdict

writers = program(
    r"""
#include <atomic>
#include <cstdio>
#include <latch>
#include <tarn/tarn.hpp>
#include <thread>
int main() {
  const auto counter = tarn::create<std::int64_t>("counter", tarn::Domain{2});
  std::latch locked(1);
  std::atomic<int> failed = 0;
  std::string said;
  std::vector<std::jthread> threads;
  for (int k = 0; k < 4'200; ++k) {
    threads.emplace_back([&] {
      locked.wait();
      try {
        counter(0) += 1;
      } catch (const tarn::Error& error) {
        if (failed++ == 0) said = error.what();
      }
    });
  }
  tarn::step(tarn::exclusive(counter), [&] {
    counter(1) = counter(0) + 1;
    locked.count_down();
    std::this_thread::sleep_for(std::chrono::seconds(40));
  });
  threads.clear();
  std::printf("%ld were counted, and %d failed. %s\n", +counter(0), failed.load(), said.c_str());
}
"""
)
done = Cluster(3).run(writers, limit=100)
verdict(
    done.stdout.startswith("4200 were counted, and 0 failed"), done.stdout or done.stderr[-200:]
)
