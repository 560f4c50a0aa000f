"""A `std::setw` that a body leaves pending reaches `main`, whichever worker the loop loses."""

from _lost_worker import run_losing
from rig import Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <iomanip>
#include <iostream>
using tarn::Index;
int main(int, char** words) {
  const auto columns = tarn::Domain{3000}.distributed(tarn::Distribution::block, {50});
  const auto heat = tarn::create<long>(words[1], columns);
  tarn::forall(columns, [=](Index k) { heat(k) = k == 330 ? -1 : 1; });
  std::cout << "ready" << std::endl;
  const long total = tarn::reduce(columns, tarn::sum, [=](Index k) {
    const long value = heat(k);
    usleep(1500);  // The rest of a column's physics.
    if (value < 0) std::cout << std::setw(9);
    return value;
  });
  std::cout << total << std::endl;
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "256M")
for run, (node, after) in enumerate(
    [(None, 0), *((node, after) for after in (1.05, 1.3) for node in (2, 1, 0))]
):
    said = run_losing(cluster, [built, f"heat-{run}"], node, after, 60)
    if said is None or (node is None and said != "     2998\n"):
        undecided(f"the program said {said!r}")
    if said != "     2998\n":
        verdict(
            False,
            f"after node {node}'s worker was killed, the program printed {said!r}, where a calm run pads it to 9 places",
        )
verdict(True, "the total was padded, whichever worker was killed")
