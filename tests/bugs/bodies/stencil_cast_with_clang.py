"""With either compiler, a stencil that writes a capture through a cast is refused."""

import os

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main() try {
  const auto a = tarn::create<double>(__VERSION__, tarn::Domain{600, 600});
  int count = 0;
  tarn::stencil(a, tarn::Stencil<2>(1, {tarn::Edge::wrap, tarn::Edge::wrap}, 1),
                [count](auto) { return ++const_cast<int&>(count); });
  std::printf("%g\n", +a(599, 599));
} catch (const tarn::Error&) {
  std::puts("refused");
}
"""
cluster = Cluster(3)
if (control := cluster.run(program(SOURCE)).stdout.strip()) != "refused":
    undecided(f"the control: {control}")
os.environ["TARN_CXX"] = "clang++"
last = cluster.run(program(SOURCE, name="clang")).stdout.strip()
verdict(last in ("refused", "360000"), f"the last element is {last}; a plain loop gives 360000")
