"""A loop runs in the program if its globals lead to memory that travels. If they don't, it fails as it does on workers."""

import re

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <span>
std::vector<double> plain(100, 1);
std::vector<std::span<const double>> nested(2);
const double* tables[2];
const double* single;

void test(const std::string& where) {
  const auto heat = fresh<double>("heat", Domain{100});
  double on_stack[100];
  std::fill_n(on_stack, 100, 1);
  const std::vector<double> on_heap(where == "large" ? 9 << 20 : 100, 1);
  single = tables[1] = where == "stack" ? on_stack : on_heap.data();
  nested[1] = {single, 100};
  const auto attempt = [&](auto loop) {
    try {
      tarn::step(loop), std::printf("saved ");
    } catch (const std::exception&) { std::printf("failed "); }
  };
  const auto add = [&](auto term) {
    attempt([&] { tarn::forall(heat.domain(), [=](Index k) { heat(k) = heat(k) + term(k); }); });
  };
  add([](Index k) { return plain[k]; });
  add([](Index k) { return tables[k < 1000][k]; });
  add([](Index k) { return nested[1][k]; });
  attempt([&] { tarn::stencil(heat, tarn::Stencil<1>(1, {tarn::Edge::wrap}), [](auto u) { return u(0) + single[3]; }); });
}
"""
)
cluster = Cluster(3, "--threads", 2, "--memory", "256M")
faults = []
for where, resident in ("heap", 4), ("stack", 1), ("large", 1):
    done = cluster.run(built, where, env={"TARN_POLICY": "program", "TARN_REPORT": "1"})
    wanted = "saved " * resident + "failed " * (4 - resident)
    here = sum(map(int, re.findall(r"(\d+) iterations ran in the program", done.stderr)))
    if done.stdout != wanted or here != 100 * resident:
        faults.append(f"for {where}, {account(done)} {done.stderr[-600:]}")
verdict(not faults, "; ".join(faults) or "each ran where it should")
