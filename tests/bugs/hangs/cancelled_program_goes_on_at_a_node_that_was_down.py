"""A cancelled program gets no worker at a node that was down when it was cancelled."""

import time

from _nodes import kill, settle
from rig import Cluster, children, program, undecided, verdict

job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main(int, char** words) try {
  const auto a = tarn::create<int>(words[1], tarn::Domain{tarn::Index{4096}});
  do {
    tarn::on(a(0), [=] { a(0) += 1; });
    std::printf("saved %d\n", int(a(0))), std::fflush(stdout);
  } while (std::getchar() == '\n');
} catch (const tarn::Error& error) { std::puts(error.what()); }
"""
)


def after_cancel(is_down: bool) -> str:
    cluster = Cluster(3)
    child = cluster.start(job, "a")
    child.stdout.readline()
    node = next(k for k in range(3) if children(cluster.pid(k)))
    time.sleep(4)
    kill(cluster, node)
    print(file=child.stdin, flush=True)  # The job goes on meanwhile, on another node.
    child.stdout.readline()
    if not is_down:
        cluster.up()
    time.sleep(4)
    if (cancelled := cluster.tarn("cancel", job.name)).returncode:
        undecided(cancelled.stderr)
    if not is_down:
        kill(cluster, node)
    cluster.up()
    settle(cluster)
    time.sleep(12)  # It leads its groups again.
    said = child.communicate("\n\n\n", timeout=60)[0]
    cluster.down()
    return said


said = after_cancel(True)
if "cancel" not in (control := after_cancel(False)) or "saved 3" in control:
    undecided(f"the control gave: {control}")
verdict("saved 3" not in said, f"after it was cancelled, the program said: {said}")
