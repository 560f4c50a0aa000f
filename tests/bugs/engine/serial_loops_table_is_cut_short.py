"""A serial loop prints all its lines, in order."""

from _bodies import program
from rig import Cluster, undecided, verdict

built = program(
    r"""
void test(const std::string&) {
  auto rain = fresh<double>("rain", Domain{20000});
  tarn::forall(rain.domain(), [=](Index k) {
    static char line[80];
    std::snprintf(line, sizeof line, "station %5ld,%g", k, +rain(k));
    std::puts(line);
  });
}
"""
)
TABLE = [f"station {k:5},0" for k in range(20000)]
cluster = Cluster(3)
if (lines := cluster.run(built, env={"TARN_SERIAL": "1"}).stdout.splitlines()) != TABLE:
    undecided(f"with TARN_SERIAL=1, it printed {len(lines)} lines")
lines = cluster.run(built).stdout.splitlines()
verdict(
    lines == TABLE, f"three nodes printed {len(lines)} of 20000 lines, beginning with {lines[:1]}"
)
