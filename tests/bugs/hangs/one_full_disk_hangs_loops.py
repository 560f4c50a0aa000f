"""With one full disk of three, a program's first loop runs at once, even while another program keeps removing arrays."""

from _full_disk import cluster_with_small_disk, keep_full

import time

from rig import program, undecided, verdict

total = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main() {
  const auto a = tarn::open<double, 1>("a");
  std::printf("%g\n", tarn::reduce(a.domain(), tarn::sum, [=](tarn::Index i) { return double(a(i)); }));
}
"""
)
cluster = cluster_with_small_disk()
if (
    made := cluster.python("import tarn\ntarn.create('a', (3000,), block=(100,))[...] = 1")
).returncode:
    undecided(made.stderr[-300:])
keep_full(cluster)


def timed_sum() -> tuple[str, float]:
    begin = time.monotonic()
    done = cluster.run(total, limit=65)
    return (done.stdout + done.stderr).strip()[-200:], time.monotonic() - begin


said, control = timed_sum()
if said != "3000" or control > 7:
    undecided(f"with no removals, the sum took {control:.1f} s and gave: {said}")
other = cluster.start(
    "/usr/bin/python3",
    "-c",
    """
import time, tarn
for _ in range(150):
    tarn.create("scratch", (1,))
    tarn.remove("scratch")
    print(flush=True)
    time.sleep(0.5)
""",
)
if not other.stdout.readline():
    undecided(other.stderr.read()[-300:])
said, took = timed_sum()
verdict(
    said == "3000" and took < control + 7,
    f"with one full disk the sum took {control:.1f} s, and beside removals {took:.1f} s, and gave: {said}",
)
