"""A loop whose later iterations spin until an earlier one sets a global ends, though it loses a worker."""

from _lost_worker import run_losing
from rig import Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <cstdio>
using tarn::Index;
volatile double stride = 0;
int main(int, char** words) {
  const auto columns = tarn::Domain{3000}.distributed(tarn::Distribution::block, {50});
  const auto depth = tarn::create<double>(words[1], columns);
  tarn::forall(columns, [=](Index k) { depth(k) = k < 2150 ? 0 : 1; });
  std::puts("ready"), std::fflush(stdout);
  const long levels = tarn::reduce(columns, tarn::sum, [=](Index k) {
    usleep(k < 1000 ? 4000 : 500);  // The rest of a column's physics.
    if (k == 990) stride = 0.25;
    long count = 0;
    for (double z = 0, bottom = depth(k); z < bottom; z += stride) ++count;
    return count;
  });
  std::printf("%ld\n", levels);
}
"""
)
cluster = Cluster(3, "--threads", 2, "--memory", "256M")
if (calm := run_losing(cluster, [built, "calm"], None, 0, 90)) != "3400\n":
    undecided(f"with no fault, the program said: {calm}")
for node in (2, 1):
    said = run_losing(cluster, [built, f"lost-{node}"], node, 0.6, 70)
    if said != "3400\n":
        verdict(
            False,
            f"after node {node}'s worker was killed, "
            + (f"the sum was {said}" if said else "the loop did not end in 70 s"),
        )
verdict(True, "the sum was the plain loop's, whichever worker was killed")
