"""One node's disk changes no answer, also of a body that ignores a stream's errors and leaves it open."""

import resource

from rig import Cluster, children, program, undecided, verdict

subject = program(
    r"""
#include <unistd.h>
#include <cstdio>
#include <tarn/tarn.hpp>
int main(int count, char**) {
  const auto cells = tarn::Domain{60}.distributed(tarn::Distribution::block, {5});
  for (int turn = 0; turn < 2; ++turn) {
    const double total = tarn::reduce(cells, tarn::sum, [=](tarn::Index) {
      std::FILE* file = std::tmpfile();
      if (count > 2) std::setbuf(file, nullptr);
      std::fputs("        1", file);
      if (char last = 0; count > 1) {
        if (count == 2) std::fflush(nullptr);
        return pread(fileno(file), &last, 1, 8) == 1 && last == '1' ? 1.0 : 0.0;
      }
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


def with_one_failing(*words: str) -> str:
    child = cluster.start(subject, *words)
    if child.stdout.readline() != "60\n":
        undecided("it is wrong with no fault")
    for worker in children(cluster.pid(1)):
        try:
            resource.prlimit(worker, resource.RLIMIT_FSIZE, (4, 4))
        except ProcessLookupError:
            pass  # It was the earlier program's.
    return child.communicate("\n\n", timeout=120)[0].strip()


sums = [
    with_one_failing(),
    with_one_failing("by its descriptor"),
    with_one_failing("with no", "buffer"),
]
verdict(sums == ["60"] * 3, f"the sums are {sums}")
