"""A body can read its file though the node that opens it has run out of descriptors."""

import resource

from rig import SCRATCH, Cluster, program, verdict

reader = program(
    r"""
#include <cstdio>
#include <cstring>
#include <tarn/tarn.hpp>
char path[4096];
int main(int, char** words) {
  std::strcpy(path, words[1]);
  const auto line = tarn::Domain{tarn::Index{64}}.distributed(tarn::Distribution::block_cyclic, {1});
  do {
    std::printf("%ld\n", tarn::reduce(line, tarn::sum, [](tarn::Index) -> long {
      FILE* file = std::fopen(path, "r");
      return file && std::fclose(file) == 0;
    }));
    std::fflush(stdout);
  } while (std::getchar() != EOF);
}
"""
)
(SCRATCH / "table").write_text("1 2 3")
cluster = Cluster(3)
child = cluster.start(reader, SCRATCH / "table")
before = child.stdout.readline()
resource.prlimit(cluster.pid(0), resource.RLIMIT_NOFILE, (8, 8))
after, errors = child.communicate("\n")
verdict(before == after == "64\n", f"{before} bodies opened it, and then {after} {errors[-200:]}")
