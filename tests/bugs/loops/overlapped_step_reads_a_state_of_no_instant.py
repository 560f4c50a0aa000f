"""A `step_async` that only reads never sees the previous step without a write that was saved before that one.

Step 1 sets `ready`. While it is being saved, somebody sets `veto`, and still finds `ready` unset. One node, which owns
neither element, pauses for half a second as step 2 begins.
"""

import os

from rig import Cluster, program, undecided, verdict

os.environ.pop("TARN_POLICY", None)  # As users have it.

SOURCE = r"""
#include <signal.h>
#include <cstdio>
#include <thread>
#include <tarn/tarn.hpp>
using tarn::Index;
using namespace std::chrono_literals;

int main(int, char** words) {
  const int victim = atoi(words[1]), pid = atoi(words[2]);  // With a pid of 0, nothing pauses.
  constexpr Index kRows = 96, kRow = 1 << 17;
  const auto a = tarn::create<double>("a", tarn::Domain{kRows, kRow}.distributed(tarn::Distribution::block, {1, kRow}));
  std::vector<Index> rows;
  for (Index y = 0; y < kRows; ++y)
    if (a.domain().owner(y, 0) != victim) rows.push_back(y);
  const Index ready = rows.at(0), veto = rows.at(1);
  std::vector<double> field(kRow);
  for (int trial = 1; trial <= 8; ++trial) {
    for (Index x = 0; x < kRow; ++x) field[x] = tarn::Random(trial, x).uniform();
    const tarn::Saving first = tarn::step_async([&] {
      for (int k = 2; k < 26; ++k) a.put({{rows.at(k), 0}, {1, kRow}}, field);  // So that the save takes a moment.
      a(ready, 0) = trial;
    });
    if (pid) kill(pid, SIGSTOP);
    bool came_first = false;
    std::thread other([&] {
      std::this_thread::sleep_for(5ms);
      a(veto, 0) = trial;
      came_first = a(ready, 0) < trial;
    });
    std::thread waker([&] {
      std::this_thread::sleep_for(500ms);
      if (pid) kill(pid, SIGCONT);
    });
    bool is_ready = false, is_vetoed = false, is_saved = false;
    try {
      tarn::step_async([&] {
        is_ready = a(ready, 0) == trial;
        is_vetoed = a(veto, 0) == trial;
      }).wait();
      is_saved = true;
    } catch (const tarn::Conflict&) {
    }
    other.join();
    waker.join();
    std::printf("%d %d %d %d\n", came_first, is_saved, is_ready, is_vetoed);
    std::this_thread::sleep_for(500ms);
  }
  tarn::remove_now("a");
}
"""

built, cluster = program(SOURCE), Cluster(3, "--threads", 1, "--memory", "512M")


def trials(pid: int) -> tuple[int, int]:
    done = cluster.run(built, 2, pid)
    if done.returncode:
        undecided(f"the program ended with {done.returncode}: {done.stderr[-300:]}")
    lines = done.stdout.splitlines()
    return lines.count("1 1 1 0"), sum(line[0] == "1" for line in lines)


control, _ = trials(0)
wrong, met = trials(cluster.pid(2))
if not met:
    undecided("the other write never came before step 1")
verdict(
    not wrong and not control,
    f"in {wrong} of {met} trials, a reading step saw step 1 without a write that preceded it. With no pause: {control}",
)
