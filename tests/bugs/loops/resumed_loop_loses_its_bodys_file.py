"""A file that a body leaves in $TMPDIR is there for the program, whichever worker the loop loses.

An error is right too.
"""

from _lost_worker import run_losing
from rig import SCRATCH, Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
using tarn::Index;
void dump(Index column) {
  std::string path = std::string(std::getenv("TMPDIR")) + "/unstable-XXXXXX";
  const int file = mkstemp(path.data());
  if (file < 0 || write(file, &column, sizeof column) < 0) throw std::runtime_error("no dump");
  close(file);
}
int main(int, char** words) {
  const auto columns = tarn::Domain{3000}.distributed(tarn::Distribution::block, {50});
  const auto heat = tarn::create<double>(words[1], columns);
  tarn::forall(columns, [=](Index k) { heat(k) = k == 330 ? -1 : 1; });
  std::puts("ready"), std::fflush(stdout);
  try {
    tarn::reduce(columns, tarn::sum, [=](Index k) {
      const double value = heat(k);
      usleep(1500);  // The rest of a column's physics.
      if (value < 0) dump(k);
      return value;
    });
  } catch (const std::exception&) {
    return std::puts("refused") < 0;
  }
  std::printf("%td\n", std::distance(std::filesystem::directory_iterator(std::getenv("TMPDIR")), {}));
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "256M")
for run, (node, after) in enumerate(
    [(None, 0), *((node, after) for after in (1.05, 1.3) for node in (2, 1, 0))]
):
    (folder := SCRATCH / f"dumps-{run}").mkdir()
    said = run_losing(cluster, [built, folder.name], node, after, 90, TMPDIR=str(folder))
    if said is None or (node is None and said != "1\n"):
        undecided(f"the program said {said}")
    if said == "0\n":
        verdict(
            False,
            f"after node {node}'s worker was killed, the loop succeeded and the program found no dump, where a calm run finds one",
        )
verdict(True, "the program found its dump")
