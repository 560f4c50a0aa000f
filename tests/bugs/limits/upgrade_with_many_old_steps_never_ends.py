"""A cluster takes in thousands of named steps that 0.5.0 recorded.

It can tell only if OLD_BIN names the programs of that release.
"""

# Open bug: expected to fail.
import os
import time

from _two_releases import OldCluster, old_program
from rig import must, verdict

built = old_program(
    r"""
#include <tarn/tarn.hpp>
#include <thread>
int main(int, char** words) {
  for (int k = 0; k < 200; ++k) tarn::create<double>("station-" + std::to_string(k), tarn::Domain{8});
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 8; ++thread) {
    threads.emplace_back([thread, steps = std::atoi(words[1])] {
      for (int k = thread; k < steps; k += 8) tarn::step(tarn::named("check-" + std::to_string(k)), [] {});
    });
  }
}
"""
)
cluster = OldCluster()
must(built, 300 if "CONTROL" in os.environ else 6000, env=cluster.env, limit=600)
cluster.upgrade()
began = time.monotonic()
while (
    done := cluster.python("import tarn; tarn.step(lambda: None, name='new/1')")
).returncode and time.monotonic() < began + 55:
    pass
said = done.stderr.strip().splitlines()[-1] if done.returncode else "was saved"
verdict(
    done.returncode == 0,
    f"{time.monotonic() - began:.0f} s after the upgrade, a new job's first step: {said}",
)
