"""With clang, a constant that is a quotient of others has its value before any other file's initialiser runs."""

import os
from pathlib import Path

from rig import Cluster, program, undecided, verdict

Path("constants.cpp").write_text(
    "extern const double kappa; const double gas = 287, heat = 1004; const double kappa = gas / heat;"
)
SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
extern const double kappa;
const double factor = 1004 * kappa;
int main(int, char** words) {
  const auto a = tarn::create<double>(words[1], tarn::Domain(1));
  tarn::forall(a.domain(), [=](tarn::Index k) { a(k) = factor; });
  std::printf("%g", +a(0));
}
"""
cluster = Cluster(3)
if (control := cluster.run(program(SOURCE, "constants.cpp"), "a").stdout) != "287":
    undecided(f"the control gave {control}")
os.environ["TARN_CXX"] = "clang++"
said = cluster.run(program(SOURCE, "constants.cpp", name="clang"), "b").stdout
verdict(said == control, f"with clang the loop saved {said}, and with g++ {control}")
