"""An iteration that reads much of another node's block takes a copy, however many records wait for a sweep of the disk.

Those can't share its round trips. Between machines, one such iteration would hold every node up for a minute.
"""

import re

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <cfenv>
#include <iostream>
#include <tarn/tarn.hpp>
using tarn::Index;
int main(int count, char**) {
  constexpr Index kBlock = 1 << 17, kBlocks = 240, kReads = 4000;
  if (count > 1) {
    const auto a = tarn::create<long>("a", tarn::Domain(kBlocks * kBlock).distributed(tarn::Distribution::block, {kBlock}));
    tarn::forall(a.domain(), [=](Index k) { a(k) = k; });
    return 0;
  }
  const auto a = tarn::open<long, 1>("a");
  std::cout << tarn::reduce(tarn::Domain(3'000'000), tarn::sum, [=](Index k) {
    if (k == 900'000) {
      std::fesetround(FE_UPWARD);  // This keeps the iteration where it is.
      long wrong = 0;
      for (Index at = (kBlocks - 1) * kBlock, n = 0; n < kReads; ++n, ++at) wrong += a(at) != at;
      std::fesetround(FE_TONEAREST);
      return wrong;
    }
    const Index at = tarn::Random(k).below(kBlocks * kBlock);
    return long{a(at) != at};
  });
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "96M")
cluster.run(job, "create")
done = cluster.run(job, env={"TARN_REPORT": "1"})
counts = re.findall(r"(\d+) elements fetched", done.stderr)
if done.stdout != "0" or not counts:
    undecided(done.stdout + done.stderr[-300:])
verdict(int(counts[0]) < 1000, f"{counts[0]} elements were fetched one by one")
