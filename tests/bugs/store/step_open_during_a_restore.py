"""A step that is open while the nodes' disks are rolled back does not overwrite what is saved afterwards.

LAG=0 leaves the trigger out: nothing is written between the backup and the step.
"""
import os
from _nodes import client, prepare, roll_back
from rig import Cluster, must, program, undecided, verdict

adder = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main() {
  const auto a = tarn::open<long, 1>("a");
  try {
    tarn::step([&] {
      const long seen = a(0);
      std::printf("read %ld\n", seen), std::fflush(stdout);
      std::getchar();
      a(0) = seen + 1;
    });
    std::puts("saved");
  } catch (const tarn::Error& e) { std::printf("refused: %s\n", e.what()); }
}
"""
)
cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (8,), 'int64')[0] = 0")
cluster.down()
must("cp", "-a", cluster.dir, "backup")
cluster.up()
if os.environ.get("LAG") != "0":
    prepare(cluster, "a = tarn.open('a')\nfor n in range(200): a[7] = n")
step = cluster.start(adder)
if step.stdout.readline() != "read 0\n":
    undecided("the step did not begin")
cluster.down()
roll_back(cluster, "backup", 0, 1, 2)
cluster.up()
prepare(cluster, "tarn.open('a').fetch_add(0, 1000)")
said = step.communicate("\n", timeout=120)[0].strip()
value = client(cluster, "print(tarn.open('a')[0])")
verdict(
    value == ("1001" if said == "saved" else "1000"),
    f"after the restore 1000 was added and acknowledged; then the step's +1 was {said[:90]}; the element is {value}",
)
