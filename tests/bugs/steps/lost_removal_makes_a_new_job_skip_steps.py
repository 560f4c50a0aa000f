"""A job that is forgotten runs all its steps, also if a group has lost the removal of the arrays that had their names."""

import os

from _nodes import accept_arrays, kill, lose_disk, replicas, settle, start
from rig import TARN, Cluster, must, program, undecided, verdict

job = program(
    r"""
#include <tarn/tarn.hpp>
#include <iostream>
int main(int, char** argv) {
  for (int site = 0; site < 6; ++site) {
    auto total = tarn::create<std::int64_t>(argv[1] + std::to_string(site), tarn::Domain(10 + site));
    for (int hour = 0; hour < 24; ++hour)
      tarn::step(tarn::named(std::to_string(site) + "/hour " + std::to_string(hour)), [&] { total(0) += 1; });
    std::cout << std::int64_t(total(0)) << std::endl;
  }
}""",
    "-O0",
)
cluster = Cluster(6)
if cluster.run(job, "monday").stdout.split() != ["24"] * 6:
    undecided("Monday's run failed")
settle(cluster)
groups = replicas(cluster)
left, *lost = next(nodes for nodes in groups.values() if len(nodes & groups["catalog"]) < 2)
if not os.environ.get("CONTROL"):
    kill(cluster, left)
must(TARN, "rm", *(f"monday{site}" for site in range(6)), env=cluster.env)
if os.environ.get("CONTROL"):
    settle(cluster)
    kill(cluster, left)
lose_disk(cluster, *lost)
start(cluster, left, *lost)
must(TARN, "recover", "--yes", "--accept-loss", env=cluster.env)
accept_arrays(cluster)
settle(cluster)
if cluster.tarn("ls").stdout:
    undecided("an array is left")
if "tarn job forget" not in cluster.run(job, "early").stderr:
    verdict(False, "a job whose arrays are gone was not refused")
must(TARN, "job", "forget", *range(6), env=cluster.env)
done = cluster.run(job, "tuesday")
verdict(
    done.stdout.split() == ["24"] * 6,
    f"on a cluster with no arrays, a new job exited {done.returncode}, and its arrays hold {done.stdout.split()} of 24 steps {done.stderr}",
)
