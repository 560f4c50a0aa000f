"""With about 800,000 arrays, a catalog's replica that falls behind doesn't keep it without a leader.

It needs about 6 GB of memory, and two to five minutes.
"""

# Open bug: expected to fail.
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _watch import PRELUDE
from rig import Cluster, program, verdict

built = program(
    PRELUDE
    + r"""
#include <atomic>
#include <mutex>
int main(int count, char** words) {
  std::atomic<int> errors = 0;
  double longest = 0;
  std::mutex mutex;
  const double end = now() + 40;
  const auto work = [&](int thread) {
    const std::string name = std::string(words[1]) + "/" + std::to_string(thread) + "/";
    for (int k = 0; k < (count == 2 ? 32 : 1); ++k) tarn::create<float>(name + std::to_string(k), Domain{64});
    for (int k = 0; count > 2 && now() < end && errors == 0; ++k) {
      const double began = now();
      try { tarn::rename(name + std::to_string(k % 2), name + std::to_string(1 - k % 2)); } catch (const tarn::Error& error) {
        if (errors++ == 0) std::fprintf(stderr, "%s\n", error.what());
      }
      const std::lock_guard lock(mutex);
      longest = std::max(longest, now() - began);
    }
  };
  {
    std::vector<std::jthread> threads;
    for (int thread = 0; thread < 32; ++thread) threads.emplace_back(work, thread);
  }
  std::printf("%.1f %d\n", longest, +errors);
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "4G")
failures: list[str] = []


def make(batch: int) -> None:
    if not failures and (done := cluster.run(built, f"run-{batch}")).returncode != 0:
        failures.append(
            f"with no fault, creating failed at {batch * 1024} arrays: {done.stderr[-200:]}"
        )


with ThreadPoolExecutor(4) as pool:
    list(pool.map(make, range(860)))
if failures:
    verdict(False, failures[0])


def terms() -> int:
    groups = json.loads(cluster.tarn("status", "--json", limit=30).stdout or '{"groups": []}')[
        "groups"
    ]
    return max(
        (replica.get("term") or 0 for group in groups for replica in group["replicas"]), default=0
    )


before = terms()
loads = [cluster.start(built, f"busy-{k}", "rename") for k in range(2)]
time.sleep(3)
if not os.environ.get("CONTROL"):
    cluster.signal(2, signal.SIGSTOP)
    time.sleep(3)
    cluster.signal(2, signal.SIGCONT)
outputs = [load.communicate(timeout=120) for load in loads]
said = [output[0].split() for output in outputs]
longest, errors = max(float(one[0]) for one in said), sum(int(one[1]) for one in said)
elections = terms() - before
for node in range(3):
    cluster.signal(node, signal.SIGKILL)
verdict(
    longest < 6 and errors == 0,
    f"a rename waited {longest} s, {errors} failed, and a group's term rose by {elections}. {outputs[0][1].strip().splitlines()[-1:]}",
)
