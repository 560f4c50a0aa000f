"""A for_lines that copies its input doesn't run all the earlier loops of its step again."""

# Open bug: expected to fail.
from rig import Cluster, must, program, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <chrono>
#include <cstdio>
using tarn::Index;
int main() {
  const tarn::Domain grid = tarn::Domain{256, 16384}.distributed(tarn::Distribution::block, {8, 16384});
  const auto heat = tarn::create<double>("heat", grid);
  tarn::forall(grid, [=](Index level, Index x) { heat(level, x) = level + x; });
  const auto mix = [&] {
    for (int hour = 0; hour < 16; ++hour)
      tarn::for_lines(tarn::axis(0), tarn::inout(heat), [](Index, std::span<double> column) {
        for (double& value : column) value += 1;
      });
  };
  const auto seconds_of = [](auto work) {
    const auto began = std::chrono::steady_clock::now();
    work();
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
  };
  const double apart = seconds_of(mix), together = seconds_of([&] { tarn::step(mix); });
  std::printf("%f %f %f\n", apart, together, +heat(0, 0));
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "96M")
apart, together, value = map(float, must(built, env=cluster.env, limit=600).split())
verdict(
    value == 32 and together < 3 * apart,
    f"16 calls took {apart:.1f} s when each was saved, and {together:.1f} s in one step",
)
