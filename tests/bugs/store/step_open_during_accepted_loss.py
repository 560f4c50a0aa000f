"""A step that is open during `tarn recover --accept-loss` does not overwrite what was saved after the recovery.

LAG=0 leaves the trigger out: the surviving node has missed nothing. EXCLUSIVE=1 makes the step lock its array.
"""

import os

from _nodes import accept_arrays, client, kill, lose_disk, prepare, start, status, until
from rig import Cluster, program, undecided, verdict

adder = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main() {
  const auto a = tarn::open<long, 1>("a");
  const auto add_one = [&] {
    const long seen = a(0);
    std::printf("read %ld\n", seen), std::fflush(stdout);
    std::getchar();
    a(0) = seen + 1;
  };
  try {
    if (std::getenv("EXCLUSIVE")) tarn::step(tarn::exclusive(a), add_one);
    else tarn::step(add_one);
    std::puts("saved");
  } catch (const tarn::Error& e) { std::printf("refused: %s\n", e.what()); }
}
"""
)
cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (8,), 'int64')[0] = 0; import time; time.sleep(1)")
if os.environ.get("LAG") != "0":
    kill(cluster, 2)
prepare(cluster, "a = tarn.open('a')\nfor n in range(200): a[7] = n\nimport time; time.sleep(1)")
step = cluster.start(adder)
if step.stdout.readline() != "read 0\n":
    undecided("the step did not begin")
lose_disk(cluster, 0, 1)
start(cluster, 0, 1, 2)
if not until(
    lambda: cluster.tarn("recover", "--yes", "--accept-loss") and status(cluster)["serving"], 50, 1
):
    undecided("the cluster did not resume")
accept_arrays(cluster)
prepare(cluster, "tarn.open('a').fetch_add(0, 1000)")
said = step.communicate("\n", timeout=120)[0].strip()
value = client(cluster, "print(tarn.open('a')[0])")
verdict(
    value == ("1001" if said == "saved" else "1000"),
    f"after the recovery 1000 was added and acknowledged; then the step's +1 was {said[:90]}; the element is {value}",
)
