"""Loops go on while each node's disk fails its worker in turn, one at a time, within a minute."""

import contextlib
import resource

from rig import Cluster, children, program, verdict

subject = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main() {
  const auto cells = tarn::Domain{60}.distributed(tarn::Distribution::block, {5});
  for (; std::getchar() != EOF; std::fflush(stdout)) try {
    std::printf("%.0f\n", tarn::reduce(cells, tarn::sum, [](tarn::Index) {
      std::FILE* file = std::tmpfile();
      std::fputs("        1", file);
      std::fseek(file, 0, SEEK_SET);
      double value = 0;
      const bool is_read = std::fscanf(file, "%lf", &value) == 1;
      return std::fclose(file), is_read ? value : 0;
    }));
  } catch (const tarn::Error& error) { std::puts(error.what()); }
}
"""
)
cluster = Cluster(3)
child = cluster.start(subject)


def run_loop() -> str:
    print(file=child.stdin, flush=True)
    return child.stdout.readline().strip()


def limit_files(node: int, size: int) -> None:
    for worker in children(cluster.pid(node)):
        with contextlib.suppress(ProcessLookupError):
            resource.prlimit(worker, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


sums = [run_loop()]
for node in range(3):
    limit_files(node, 4)
    sums.append(run_loop())
    limit_files(node, resource.RLIM_INFINITY)
verdict(sums == ["60"] * 4, f"the sums are {sums}")
