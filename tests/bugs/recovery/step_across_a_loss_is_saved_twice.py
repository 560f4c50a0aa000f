"""A step that waits for its commit's answer across an accepted loss is never saved twice in an array that is not in doubt."""

import time

from _cut import CUT
from _nodes import kill, lose_disk, settle, status, until
from rig import Cluster, program, undecided, verdict

# ONE step adds 1 to a block of a wide array on nodes 3, 4 and 5, and to an array of one block on nodes 0, 1 and 2.
job = program(
    r"""
#include <dlfcn.h>
#include <cstdio>
#include <tarn/tarn.hpp>
using namespace tarn;
int main(int, char** words) {
  const std::string k = words[1];
  const auto wide = create<long>("wide" + k, Domain(12).distributed(Distribution::block, {1}));
  const auto one_block = [](Index n) { return Domain(n).distributed(Distribution::block, {n}); };
  Index size = 2;
  while (one_block(size).owner(0) != 0) ++size;
  const auto small = create<long>("small" + k, one_block(size));
  Index at = 0;
  while (wide.domain().owner(at) != 3) ++at;
  const auto add = [&](Index to) { step([&] { wide(at) += 1, small(to) += 1; }); };
  for (int n = 0; n <= std::stoi(k) % 2; ++n) add(1);  // The two groups record steps in turn.
  std::puts(""), std::fflush(stdout), std::getchar();
  add(1), add(1);
  reinterpret_cast<void (*)(int)>(dlsym(RTLD_DEFAULT, "cut_after"))(20 + std::stoi(k) / 2 % 5);  // Decide is about the 22nd.
  try { add(0), std::puts("returned");
  } catch (const OutcomeUnknown&) { std::puts("unknown");
  } catch (const Error& error) { std::puts(error.what()); }
}"""
)
cluster = Cluster(6, "--threads", 1, "--memory", "1G")
env = {"TARN_WAIT": "3600", "LD_PRELOAD": CUT}
jobs = {k: cluster.start(job, k, env=env) for k in range(40)}
[running.stdout.readline() for running in jobs.values()]
settle(cluster)
kill(cluster, 3), time.sleep(2)
for running in jobs.values():
    running.stdin.write("\n"), running.stdin.flush(), time.sleep(0.2)
time.sleep(8)
lose_disk(cluster, 4, 5)
cluster.tarn("up", "--dir", cluster.dir, "--only", 3, 4, 5, limit=5)
if not until(
    lambda: cluster.tarn("recover", "--yes", "--accept-loss").returncode == 0
    and status(cluster)["serving"],
    60,
    1,
):
    undecided("the loss could not be accepted")
doubted = {line.split()[0] for line in cluster.tarn("ls").stdout.splitlines() if "doubt" in line}
cluster.tarn("accept", "--all")
open("mended", "w").close()
ends = {k: running.communicate(timeout=120)[0].strip() for k, running in jobs.items()}
values = cluster.python(
    f"import tarn\nfor k in {list(jobs)}: print(tarn.open(f'small{{k}}')[0])"
).stdout.split()
sound = [
    (k, ends[k], int(value))
    for k, value in zip(jobs, values, strict=True)
    if f"small{k}" not in doubted
]
print(sound)
wrong = [
    f"small{k} is {value} after one step that added 1 ({end[-90:]})"
    for k, end, value in sound
    if value not in {"returned": [1], "unknown": [0, 1]}.get(end, [0])
]
verdict(
    not wrong,
    f"{len(wrong)} of {len(sound)} arrays that were never in doubt are wrong: {wrong[:3]}",
)
