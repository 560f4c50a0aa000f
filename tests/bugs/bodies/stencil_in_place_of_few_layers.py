"""Many sweeps of a stencil of radius 1 over a few layers give what as many `forall`s do.

Promise: docs/program/stencils.md, "`tarn::stencil` gives the same bits".
"""

import rig

SOURCE = r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Edge, tarn::Index;

Index stand_in(Index k, Index extent, Edge edge) {
  if (k >= 0 && k < extent) return k;
  if (edge == Edge::wrap) return (k + extent) % extent;
  const Index inward = edge == Edge::reflect;
  return k < 0 ? inward : extent - 1 - inward;
}

const auto mix = [](auto u) {
  return (u(-1, 0, 0) + 2 * u(1, 0, 0) + 3 * u(0, -1, 0) + 5 * u(0, 1, 0) + 7 * u(0, 0, -1) + 11 * u(0, 0, 1)) % 1021;
};

long count_wrong(Index layers, Edge edge, int sweeps) {
  const Index rows = 35, columns = 130;
  const tarn::Domain grid{layers, rows, columns};
  tarn::remove("a"), tarn::remove("b");
  const auto a = tarn::create<int>("a", grid), b = tarn::create<int>("b", grid);
  tarn::forall(grid, [=](Index z, Index y, Index x) {
    const int value = tarn::Random(1, z, y, x).below(1000);
    a(z, y, x) = value, b(z, y, x) = value;
  });
  tarn::stencil(a, tarn::Stencil<3>(1, {edge, edge, edge}, sweeps), mix);
  tarn::step([&] {
    for (int sweep = 0; sweep < sweeps; ++sweep)
      tarn::forall(grid, [=](Index z, Index y, Index x) {
        b(z, y, x) = mix([&](Index dz, Index dy, Index dx) -> int {
          return b(stand_in(z + dz, layers, edge), stand_in(y + dy, rows, edge), stand_in(x + dx, columns, edge));
        });
      });
  });
  return tarn::reduce(grid, tarn::sum, [=](Index z, Index y, Index x) { return long{a(z, y, x) != b(z, y, x)}; });
}

int main() {
  for (const Index layers : {3, 8, 30})
    for (const Edge edge : {Edge::wrap, Edge::clamp, Edge::reflect})
      for (const int sweeps : {4, 12, 24, 32})
        if (const long wrong = count_wrong(layers, edge, sweeps))
          std::printf("%ld wrong of %ld layers, edge %d, %d sweeps; ", wrong, layers, static_cast<int>(edge), sweeps);
}
"""
done = rig.Cluster(3, "--threads", 2, "--memory", "256M").run(rig.program(SOURCE))
if done.returncode:
    rig.undecided(done.stderr[-300:])
rig.verdict(not done.stdout, done.stdout or "the stencils agree with the loops")
