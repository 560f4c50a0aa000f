"""A step that is open while its group is begun again, empty, for a second time does not overwrite what is saved afterwards.

ROUNDS=1 leaves the trigger out.
"""
import os
import time
from _nodes import (
    accept_arrays,
    applied,
    client,
    lose_disk,
    prepare,
    replicas,
    start,
    status,
    until,
)
from rig import Cluster, program, undecided, verdict

adder = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main() {
  const auto a = tarn::open<long, 1>("a");
  const long k = std::atol(std::getenv("K"));
  try {
    tarn::step([&] {
      const long seen = a(k);
      std::printf("read %ld\n", seen), std::fflush(stdout);
      std::getchar();
      a(k) = seen + 1;
    });
    std::puts("saved");
  } catch (const tarn::Error& e) { std::printf("refused: %s\n", e.what()); }
}
"""
)
cluster = Cluster(6)
group = next(g for g, nodes in replicas(cluster).items() if nodes == {3, 4, 5})
prepare(cluster, "tarn.create('a', (1 << 20,), 'int64')")
for k in range(0, 1 << 20, 1 << 15):  # Finds an element of that group.
    before = max(applied(cluster)[group].values())
    prepare(cluster, f"a = tarn.open('a')\nfor n in range(30): a[{k}] = n")
    if max(applied(cluster)[group].values()) >= before + 30:
        break
for turn in range(int(os.environ.get("ROUNDS", 5))):
    prepare(cluster, f"tarn.open('a')[{k}] = 0")
    step = cluster.start(adder, env={"K": str(k)})
    step.stdout.readline()
    lose_disk(cluster, 3, 4, 5)
    start(cluster, 3, 4, 5)
    time.sleep(1)
    if not until(
        lambda: cluster.tarn("recover", "--yes", "--accept-loss") and status(cluster)["serving"],
        50,
        1,
    ):
        undecided("the cluster did not resume")
    accept_arrays(cluster)
    prepare(cluster, f"tarn.open('a').fetch_add({k}, 1000)")
    said = step.communicate("\n")[0].strip()
    value = client(cluster, f"print(tarn.open('a')[{k}])")
    if value != ("1001" if said == "saved" else "1000"):
        verdict(
            False,
            f"after loss {turn + 1}, 1000 was added; then the step's +1 was {said[:60]}; the element is {value}",
        )
verdict(True, "no step overwrote the addition")
