"""Beside long programs that take turns at memory, a loop of a second or two runs at once."""

import json
import time

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <iostream>
int main(int, char** words) {
  const int naps = std::stoi(words[1]);
  if (naps == 0) {
    const auto made = tarn::create<double>("values", tarn::Domain(12 << 20));
    tarn::forall(made.domain(), [=](tarn::Index i) { made(i) = 1 + i % 2; });
    return 0;
  }
  const auto values = tarn::open<double, 1>("values");
  std::cout << long(tarn::reduce(values.domain(), tarn::sum, values)) << std::endl;
  tarn::forall(tarn::Domain(naps), [](tarn::Index) {
    for (volatile int count = 0; count < 1'000'000;) count = count + 1;
    usleep(10'000);
  });
  std::cout << long(tarn::reduce(values.domain(), tarn::sum, values)) << std::endl;
}
"""
)
# A turn lasts 52 s.
cluster = Cluster(3, "--threads", 1, "--memory", "1000M")
cluster.env["TARN_POLICY"] = "workers"
if cluster.run(job, 0).returncode:
    undecided("the array was not made")
for _ in range(14):  # Nine or ten fit on a node.
    cluster.start(job, 1_000_000)


def programs(hindrance: str = "") -> set[str]:
    nodes = json.loads(cluster.tarn("status", "--json").stdout)["nodes"]
    workers = [worker for node in nodes for worker in node.get("workers", [])]
    return {one["program"] for one in workers if hindrance in (one["gives_way"] or "")}


end = time.time() + 90
while len(programs("waiting for memory")) < 2:
    time.sleep(0.3)
    if time.time() > end:
        undecided("the long programs take no turns")
long_ones = programs()
# On a busy machine it may take over a tenth of a turn, and then has to wait.
end = time.time() + 4.5
short = cluster.start(job, 450)
while short.poll() is None and time.time() < end:
    if programs("waiting for memory") - long_ones and time.time() < end:
        verdict(False, "the short program waits for memory")
    time.sleep(0.2)
if short.poll() is None:
    verdict(True, "the short program worked for a tenth of a turn without waiting")
printed = short.communicate()
verdict(printed[0] == "18874368\n" * 2, f"the short program printed {printed}")
