"""A loop fails with its lowest iteration's error, though it loses a worker while a later one spins."""

from _lost_worker import run_losing
from rig import Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <cmath>
#include <cstdio>
using tarn::Index;
int main(int, char** words) {
  const auto columns = tarn::Domain{6000}.distributed(tarn::Distribution::block, {100});
  const auto heat = tarn::create<double>(words[1], columns);
  tarn::forall(columns, [=](Index k) { heat(k) = k == 1900 ? -1 : k == 4300 ? NAN : 2; });
  std::puts("ready"), std::fflush(stdout);
  try {
    tarn::forall(columns, [=](Index k) {
      const double square = heat(k);
      if (square < 0) throw std::runtime_error("negative heat");
      usleep(2000);  // The rest of a column's physics.
      double root = square;
      while (!(std::abs(root * root - square) < 1e-12)) root = (root + square / root) / 2;
      heat(k) = root;
    });
  } catch (const tarn::Error& error) {
    std::puts(error.what());
  }
}
""",
    "-fno-finite-loops",
)
cluster = Cluster(3, "--threads", 2, "--memory", "256M")
if "(1900)" not in (calm := run_losing(cluster, [built, "calm"], None, 0, 60) or "no end"):
    undecided(f"with no fault, the program said: {calm}")
for node in range(3):
    said = run_losing(cluster, [built, f"lost-{node}"], node, 0.8, 50)
    if said is None or "(1900)" not in said:
        verdict(
            False,
            f"after node {node}'s worker was killed, "
            + (said or "the loop did not end in 50 s, where a calm one takes about 7"),
        )
verdict(True, "the loop failed at index 1900, whichever worker was killed")
