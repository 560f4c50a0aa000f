"""Promise (D52): "two programs at once: one that is overtaken throws Conflict, and adds nothing" (docs/program/growing.md), and after Conflict, "run the
step again" (docs/program/errors.md). Here neither is overtaken: the array never grows.
"""


import time

import rig

SOURCE = r"""
#include <chrono>
#include <cstdio>
#include <thread>
#include <tarn/tarn.hpp>
int main(int count, char**) {
  using namespace std::chrono_literals;
  if (count > 1) tarn::create<double>("days", tarn::Domain{0, 8}.growing());
  for (int tries = 1; tries <= 30; ++tries) try {
    tarn::extend<double, 2>("days", 1, [](const auto& longer, tarn::Index first) { std::this_thread::sleep_for(1s); longer(first, 0) = 1; });
    return std::printf("added in try %d", tries), 0;
  } catch (const tarn::Conflict&) {}
  std::printf("30 Conflicts, with the length at %ld", tarn::describe("days").extents[0]);
}
"""
cluster = rig.Cluster(3)
program = rig.program(SOURCE)
if (control := cluster.run(program, "create").stdout) != "added in try 1":
    rig.undecided(f"one program alone: {control}")
first = cluster.start(program)
time.sleep(0.5)
second = cluster.start(program)
said = [child.communicate(timeout=90)[0] for child in (first, second)]
rig.verdict(
    all(text.startswith("added") for text in said),
    f"from a length of 1, the first program: {said[0]}; the second: {said[1]}",
)
