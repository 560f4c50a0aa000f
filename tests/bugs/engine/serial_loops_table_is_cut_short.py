"""A serial loop prints only a fifth of its lines if Tarn runs it in segments.

Promise: docs/reference/bodies.md, "A serial loop runs each iteration once, on the calling thread", and a try on the nodes is kept only if
"it can verify that it is the serial one". docs/program/debugging.md excuses it: "Each loop shows the first 64 KiB".
What happens: a body formats a line of a table in a static buffer and prints it, so its loop is serial. On three nodes, 4,096 of 20,000 lines
come out, with a note on standard error and exit code 0. Which lines they are differs from run to run.
Expected: all lines in order, as with TARN_SERIAL=1.
How often: always (3 of 3).
Cause: read. run_in_segments in src/caller/loops/run_operation.cpp compares the segments' statics, and ignores that they printed.
"""

# Open bug: expected to fail.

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
