"""After `tarn recover --accept-loss`, `settle(name)` tells the truth about a named step, or throws.

Promises: `settle(name)` says whether the step was saved (program/steps), and its answers are "applied", or "not applied
and never will be" (guarantees). A named step that a loss has left in part throws (operate/commands).

Cause: `settle` goes by the name's record alone, which is in one group. Only `step` looks at the receipts, which are
with the writes (store/client/calls.cpp).

LAG=0 leaves the trigger out: the surviving node has missed nothing.
"""

# Open bug: expected to fail.

import os
import time
from collections import Counter

from _nodes import kill, lose_disk, settle, start, status, until
from rig import Cluster, must, program, undecided, verdict

job = program(
    r"""
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
constexpr int kDays = 96;
int main(int, char** words) {
  const std::string verb = words[1];
  const auto rows = tarn::Domain{12, kDays}.distributed(tarn::Distribution::block, tarn::Point<2>{1, kDays});
  if (verb == "create") return tarn::create<long>("a", rows), 0;
  const auto a = tarn::open<long, 2>("a");
  for (int day = 0; day < kDays; ++day) {
    const std::string name = "day-" + std::to_string(day);
    if (verb == "run") tarn::step(tarn::named(name), [&] { a(day % 12, day) += 1; });
    try {
      const bool saved = tarn::settle(name);
      std::printf("%d%ld\n", saved, +a(day % 12, day));
    } catch (const tarn::Error&) { std::puts("threw"); }
  }
}
""",
    "-O0",
)
cluster = Cluster(6)
must(job, "create", env=cluster.env)
settle(cluster)
if os.environ.get("LAG") != "0":
    kill(cluster, 5)
if set(must(job, "run", env=cluster.env).split()) != {"11"}:
    undecided("the first run went wrong")
time.sleep(2)
lose_disk(cluster, 3, 4)
start(cluster, 3, 4, 5)
if not until(
    lambda: cluster.tarn("recover", "--yes", "--accept-loss") and status(cluster)["serving"], 50, 1
):
    undecided("the cluster did not resume")
seen = Counter(must(job, "ask", env=cluster.env).split())
verdict(
    not seen["10"] and not seen["01"],
    f"of 96 steps, {seen['10']} were called saved though their write is gone, {seen['01']} were "
    f"called not saved though it is there, and {seen['threw']} threw",
)
