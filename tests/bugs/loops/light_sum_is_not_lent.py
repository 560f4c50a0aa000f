"""A light sum stays at its homes, though one of them takes long to apply earlier writes to its blocks.

A borrower would have to wait for that home all the same, and then fetch the elements.
"""

import re

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <iostream>
#include <tarn/tarn.hpp>
using tarn::Index;
int main() {
  constexpr Index kBlock = 1 << 21, kSize = 6 * kBlock;
  const auto a = tarn::create<double>("a", tarn::Domain(kSize).distributed(tarn::Distribution::block, {kBlock}));
  for (int round = 0; round < 3; ++round) {
    tarn::step([&] {
      tarn::forall(tarn::Domain(2 * kBlock), [=](Index k) { a(k * 7919 % (2 * kBlock)) += k % 2 + 1; });
      std::cout << tarn::reduce(a.domain(), tarn::sum, [=](Index k) { return long(a(k)); }) / kBlock;
    });
  }
}
"""
)
done = Cluster(3, "--threads", 2, "--memory", "1G").run(
    job, env={"TARN_REPORT": "2", "TARN_POLICY": ""}
)
lent = [int(count) for count in re.findall(r" moved=(\d+) .* reduce at", done.stderr)]
if done.stdout != "369" or len(lent) != 3:
    undecided(done.stdout + done.stderr[-300:])
verdict(sum(lent) == 0, f"the sums lent {lent} iterations")
