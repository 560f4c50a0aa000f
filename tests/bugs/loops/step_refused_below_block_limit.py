"""A step whose loops leave some dozens of changes in each block may write about as many blocks as one loop may.

Promise: docs/program/errors.md, a loop or step may write "about one [block] for each KiB of its --memory" on each node.
"""

from rig import Cluster, program, verdict

job = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
using tarn::Index;
int main(int, char** words) try {
  const Index blocks = 3 * std::atol(words[2]), length = std::atol(words[3]), changes = 50;
  const auto a = tarn::create<double>(words[1], tarn::Domain(blocks, length).distributed(tarn::Distribution::block, {1, length}));
  const bool saves = words[1] == std::string("saved");
  const tarn::Domain changed(blocks, changes);
  tarn::step([&] {
    tarn::forall(changed, [=](Index block, Index k) { a(block, 20 * k) += block + k; });
    tarn::forall(changed, [=](Index block, Index k) { a(block, 20 * k + k % 2) += k % 2 ? 1 : block; });
    if (!saves) std::cout << "ran" << std::endl, std::_Exit(0);
    tarn::forall(changed, [=](Index block, Index k) { a(block, 20 * k + 1 - k % 2) += k % 2 ? block : 1; });
  });
  std::cout << tarn::reduce(changed, tarn::sum, [=](Index block, Index k) {
    return long{a(block, 20 * k) != 2.0 * block + k || a(block, 20 * k + 1) != 1 || a(block, 20 * k + 2) != 0};
  }) << " wrong" << std::endl;
} catch (const tarn::Error& error) {
  std::cout << error.what();
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "16M")
said = [
    cluster.run(job, *words).stdout for words in (("large", 11000, 32768), ("saved", 4000, 2048))
]
verdict(said == ["ran\n", "0 wrong\n"], " ".join(said))
