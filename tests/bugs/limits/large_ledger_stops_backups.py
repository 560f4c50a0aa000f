"""`tarn backup` ends, and deposes no leader, beside a ledger that is well within its limit."""

# Open bug: expected to fail.
import json
import os
import time

from rig import SCRATCH, TARN, Cluster, must, program, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <thread>
int main() {
  for (int k = 0; k < 200; ++k) tarn::create<double>("station-" + std::to_string(k), tarn::Domain{8});
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 8; ++thread) {
    threads.emplace_back([thread] {
      for (int k = thread; k < 6800; k += 8) tarn::step(tarn::named("check-" + std::to_string(k)), [] {});
    });
  }
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "2G")
must(built, env=cluster.env, limit=600)
if "CONTROL" in os.environ:
    must(TARN, "job", "forget", "--prefix", "check-", env=cluster.env)


def elections() -> int:
    groups = json.loads(cluster.tarn("status", "--json").stdout)["groups"]
    return sum(max(replica["term"] for replica in group["replicas"]) for group in groups)


time.sleep(3)
before, began = elections(), time.monotonic()
done = cluster.tarn("backup", SCRATCH / "backups", limit=60)
seconds, held = time.monotonic() - began, elections() - before
verdict(
    done.returncode == 0 and held <= 7,
    f"the backup ran for {seconds:.0f} s and exited {done.returncode}, and {held} elections were held meanwhile. {done.stderr[-150:]}",
)
