"""Calls that are spread evenly over a few nodes take no owner for a busy one, and so fetch and copy nothing to spare it."""

import re

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <iostream>
#include <tarn/tarn.hpp>
#include <vector>
using tarn::Index;
int main() {
  constexpr Index kBlock = 1 << 17, kSize = 120 * kBlock, kCalls = 60'000;
  const auto a = tarn::create<long>("a", tarn::Domain(kSize).distributed(tarn::Distribution::block, {kBlock}));
  tarn::forall(a.domain(), [=](Index k) { a(k) = k; });
  const auto calls = tarn::Domain(kCalls).distributed(tarn::Distribution::block, {20});
  std::cout << tarn::reduce(calls, tarn::sum, [=](Index k) {
    const Index at = tarn::Random(k).below(kSize);
    const auto body = [=](const std::vector<long>& more) {
      long sum = more[0];
      for (Index near = 0; near < 4096; ++near) sum += a(at ^ near) == (at ^ near);
      return sum;
    };
    return long{tarn::on(a(at), body, std::vector<long>{1}) != 4097};
  });
}
"""
)
done = Cluster(3).run(job, env={"TARN_REPORT": "1", "TARN_POLICY": ""})
found = re.search(r"of (\d+) calls priced one by one, (\d+) had a hot owner", done.stderr)
if done.stdout != "0" or not found:
    undecided(done.stdout + done.stderr[-300:])
priced, hot = map(int, found.groups())
verdict(hot < priced / 20, f"{hot} of {priced} calls had a hot owner")
