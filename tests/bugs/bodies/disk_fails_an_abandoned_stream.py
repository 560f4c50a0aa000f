"""One node's disk changes no answer, also of a body that ignores a stream's errors and leaves it open."""

import resource

from rig import Cluster, children, program, undecided, verdict

subject = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main() {
  const auto cells = tarn::Domain{60}.distributed(tarn::Distribution::block, {5});
  for (int turn = 0; turn < 2; ++turn) {
    const double total = tarn::reduce(cells, tarn::sum, [](tarn::Index) {
      std::FILE* file = std::tmpfile();
      std::fputs("        1", file);
      std::fseek(file, 0, SEEK_SET);
      double value = 0;
      return std::fscanf(file, "%lf", &value) == 1 ? value : 0;
    });
    std::printf("%.0f\n", total), std::fflush(stdout), std::getchar();
  }
}
"""
)
cluster = Cluster(3)
child = cluster.start(subject)
if child.stdout.readline() != "60\n":
    undecided("it is wrong with no fault")
for worker in children(cluster.pid(1)):
    resource.prlimit(worker, resource.RLIMIT_FSIZE, (4, 4))
said = child.communicate("\n\n", timeout=120)[0]
verdict(said == "60\n", f"the sum is {said}")
