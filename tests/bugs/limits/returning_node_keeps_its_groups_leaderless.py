"""A node that returns from a pause or a restart doesn't keep groups of 6.5 million blocks without a leader.

It needs about 25 GB of memory, and three minutes.
"""

# Open bug: expected to fail.
import json
import os
import signal

from _watch import PRELUDE
from rig import Cluster, must, program, verdict

built = program(
    PRELUDE
    + r"""
int main(int, char** words) {
  const std::string task = words[1];
  const Index blocks = 50'000, count = std::atol(words[2]);
  const auto domain = Domain{blocks * 6 * 64}.distributed(tarn::Distribution::block_cyclic, {64});
  if (task == "probe") {
    const auto a = tarn::create<long>("counters", Domain{24 * 64}.distributed(tarn::Distribution::block_cyclic, {64}));
    double longest = 0;
    int errors = 0;
    for (const double end = now() + count; now() < end;)
      for (Index k = 0; k < 24 && now() < end; ++k, usleep(2000)) {
        const double began = now();
        try { a(k * 64).fetch_add(1); } catch (const tarn::Error&) { ++errors; }
        longest = std::max(longest, now() - began);
      }
    return std::printf("%.1f %d\n", longest, errors) < 0;
  }
  // Every sixth block lies on one node's groups, which keeps the case small.
  const auto a = tarn::create<long>(task, domain);
  for (Index round = 1; round <= (task == "tagged" ? 1 : count); ++round)
    tarn::forall(Domain{blocks}, [=](Index k) { a(k * 6 * 64) = k + round; });
  for (Index k = 0; task == "tagged" && k < count; ++k) tarn::create_tag(task, "day-" + std::to_string(k));
}
"""
)
cluster = Cluster(3, "--threads", 2, "--memory", "16G")
must(built, "tagged", 260, env=cluster.env)


def terms() -> int:
    groups = json.loads(cluster.tarn("status", "--json", limit=30).stdout or '{"groups": []}')[
        "groups"
    ]
    return max(
        (replica.get("term") or 0 for group in groups for replica in group["replicas"]), default=0
    )


if not os.environ.get("CONTROL"):
    cluster.signal(2, signal.SIGSTOP)
must(built, "missed", 4, env=cluster.env)
cluster.signal(2, signal.SIGCONT)
before = terms()
longest, errors = must(built, "probe", 45, env=cluster.env).split()
elections = terms() - before
for node in range(3):
    cluster.signal(node, signal.SIGKILL)
verdict(
    float(longest) < 6 and errors == "0" and elections < 10,
    f"in 45 s after the node's return, an increment waited {longest} s, {errors} failed, and a group's term rose by {elections}",
)
