"""With one full disk of three, a program's first loop can hang for as long as another program goes on removing arrays.

Promise: docs/guarantees.md, "One full disk of three stops nothing", and "Other programs can't keep a loop from finishing".
What happens: another file fills one node's disk. Some program removes a tiny scratch array twice a second. A new program's sum of 3,000
numbers, which writes nothing, then hangs with no message, beyond `TARN_WAIT`, until it happens to find no deleted array left.
If nobody removes arrays now, it still waits, 10 s at a time, until all that were removed in the last week have been purged.
Expected: the loop runs on the other two nodes at once, as it does if no array was ever removed (the control).
How often: 5 of 5 runs. Three had not ended after 65 s, and two took 21 and 42 s, for 0.1 s in the control.
Cause (read, and the trigger shown): at a kDiskIsFull, Recovery::decide in src/caller/loops/recovery.cpp calls make_room, sleeps 10 s if
any deleted array could be purged, and tries again without telling the recovery machine. So the node is never passed over, and no try is counted.
"""

# Open bug: expected to fail.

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
