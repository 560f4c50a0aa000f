"""A cluster of six whose catalog goes back, while most of its data does not."""

import json
import shutil
import signal
import time

from rig import TARN, Cluster, must, program, undecided

ADD = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main(int, char** words) {
  const auto all = tarn::Domain{4096}.distributed(tarn::Distribution::block, {64});
  const auto total = tarn::list("total").empty() ? tarn::create<long>("total", all) : tarn::open<long, 1>("total");
  const long amount = std::atol(words[2]);
  try {
    tarn::step(tarn::named(words[1]), [&] { for (tarn::Index k = 0; k < 4096; k += 64) total(k) += amount; });
    const auto values = total.get();
    std::printf("%ld\n", *std::max_element(values.begin(), values.end()));
  } catch (const tarn::Error&) { std::puts("refused"); }
}
"""
)


def catalogs_nodes(cluster: Cluster) -> list[int]:
    groups = json.loads(cluster.tarn("status", "--json").stdout)["groups"]
    return [
        replica["node"]
        for group in groups
        if group["id"] == "catalog"
        for replica in group["replicas"]
    ]


def kill(cluster: Cluster, *nodes: int) -> None:
    for node in nodes:
        cluster.signal(node, signal.SIGKILL)
    time.sleep(0.5)


def lose_disks(cluster: Cluster, lost: list[int]) -> None:
    """Then it starts all nodes, and accepts the loss and the arrays."""
    kill(cluster, *lost)
    for node in lost:
        shutil.rmtree(cluster.dir / f"node-{node}")
    cluster.tarn("up", "--dir", cluster.dir, limit=8)
    if not any(cluster.tarn("recover", "--yes", "--accept-loss").returncode == 0 for _ in range(3)):
        undecided("the loss could not be accepted")
    must(TARN, "accept", "--all", env=cluster.env)
