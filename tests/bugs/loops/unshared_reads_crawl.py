"""Iterations that can't be suspended, as when others have used up the room for that, don't make a round trip for each read.

These hold a lock, which has the same effect whatever the load.
"""

import re

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <iostream>
#include <tarn/tarn.hpp>
using tarn::Index;
int main(int count, char**) {
  constexpr Index kSize = 12 << 16;
  if (count > 1) {
    const auto a = tarn::create<long>("a", tarn::Domain(kSize).distributed(tarn::Distribution::block, {1 << 16}));
    tarn::forall(a.domain(), [=](Index k) { a(k) = k; });
    return 0;
  }
  const auto a = tarn::open<long, 1>("a");
  std::cout << tarn::reduce(tarn::Domain(3000), tarn::sum, [=](Index k) {
    const Index at = tarn::Random(k).below(kSize);
    long found = 0;
#pragma omp critical
    found = a(at);
    return long{found != at};
  });
}
""",
    "-fopenmp",
)
cluster = Cluster(3)
cluster.run(job, "create")
done = cluster.run(job, env={"TARN_REPORT": "1", "TARN_POLICY": "fetch"})
counts = re.findall(r"(\d+) elements fetched", done.stderr)
if done.stdout != "0" or not counts:
    undecided(done.stdout + done.stderr[-300:])
# Of 2,000 reads of other nodes' blocks. A node takes a copy after a few dozen, and lacks 8 blocks.
verdict(int(counts[0]) < 1200, f"{counts[0]} elements were fetched one by one")
