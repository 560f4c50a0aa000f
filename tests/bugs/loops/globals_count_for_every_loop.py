"""An unchanged global table counts once toward what a step may keep, however many loops it has."""

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <numeric>
#include <string>
#include <vector>
using tarn::Index;
std::vector<double> table;
int main(int, char** arguments) {
  table.resize(std::stoi(arguments[1]));
  std::iota(table.begin(), table.end(), 0);
  auto a = tarn::create<double>(arguments[1], tarn::Domain{1000});
  try {
    tarn::step([&] {
      for (int sweep = 0; sweep < 300; ++sweep) tarn::forall(a.domain(), [=](Index k) { a(k) += table[k]; });
    });
    std::printf("%g\n", +a(1));
  } catch (const tarn::Error& error) {
    std::puts(error.what());
  }
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()
if (control := rig.must(program, 1000, env=cluster.env).strip()) != "300":
    rig.undecided(f"the control said {control}")
said = rig.must(program, 500000, env=cluster.env).strip()
rig.verdict(said == "300", f"with a global table of 4 MB, a step of 300 loops said: {said}")
