"""A running total along time, with a body for each cell, ends though its arrays are four times the memory.

Lending pieces of it once made the nodes copy the same blocks over and over.
"""

from rig import Cluster, program, verdict

TOTAL = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;
constexpr Index T = 1460, Y = 256, X = 512;
float fallen(Index t, Index y, Index x) { return (std::uint64_t((t * Y + y) * X + x) * 0x9e3779b97f4a7c15 >> 40) % 10; }

int main() {
  const tarn::Domain all(T, Y, X);
  const auto rain = tarn::create<float>("rain", all), total = tarn::create<float>("total", all);
  tarn::forall(all, [=](Index t, Index y, Index x) { rain(t, y, x) = fallen(t, y, x); });
  tarn::forall(tarn::Domain(Y, X), [=](Index y, Index x) {
    float sum = 0;
    for (Index t = 0; t < T; ++t) total(t, y, x) = sum += rain(t, y, x);
  });
  const Index wrong = tarn::reduce(all, tarn::sum, [=](Index t, Index y, Index x) {
    return int(total(t, y, x) != fallen(t, y, x) + (t > 0 ? +total(t - 1, y, x) : 0.0f));
  });
  std::printf("%ld wrong\n", wrong);
}
"""
)

done = Cluster(3, "--threads", 1, "--memory", "128M").run(TOTAL, limit=300)
verdict(done.stdout.strip() == "0 wrong", done.stdout.strip() or done.stderr[-300:])
