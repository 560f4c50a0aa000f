"""A step whose loops leave some dozens of changes in each block is refused at a third of the blocks that one loop may write.

Promise: docs/program/errors.md of 0.2.0, a loop or step may write "about one [block] for each KiB of its --memory" on each node.
Cause: up to 128 changes of a block stay in an overlay, which can't leave memory, and counts as part of its record
(Workspace::overlay_room).
"""

# Open bug: expected to fail.

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
using tarn::Index;
int main(int, char** words) try {
  constexpr Index kBlocks = 3 * 6000, kBlock = 32768;
  const Index changes = std::atol(words[1]);
  const auto a = tarn::create<double>(words[1], tarn::Domain(kBlocks, kBlock).distributed(tarn::Distribution::block, {1, kBlock}));
  tarn::step([&] {
    for (int round = 0; round < 2; ++round)
      tarn::forall(tarn::Domain(kBlocks, changes), [=](Index block, Index k) { a(block, 100 * k + round) += 1; });
    std::cout << "ran" << std::endl;
    std::_Exit(0);
  });
} catch (const tarn::Error& error) {
  std::cout << error.what();
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "16M")
if (said := cluster.run(job, 1).stdout) != "ran\n":
    undecided(f"with one change in each block: {said}")
said = cluster.run(job, 50).stdout
verdict(said == "ran\n", said)
