"""Loops go on when a program's workers are paused one at a time, until all are."""

import os
import select
import signal

from rig import Cluster, children, program, undecided, verdict

job = program(
    r"""
#include <unistd.h>
#include <cstdio>
#include <tarn/tarn.hpp>
int main() {
  const auto line = tarn::Domain{tarn::Index{64}}.distributed(tarn::Distribution::block_cyclic, {1});
  const auto a = tarn::create<int>("a", line);
  for (;; usleep(300000)) tarn::forall(line, [=](tarn::Index k) { a(k) += 1; }), std::puts("done"), std::fflush(stdout);
}
"""
)
cluster = Cluster(3)
child = cluster.start(job, env={"TARN_WAIT": "2"})
child.stdout.readline()
for node in range(3):
    for worker in children(cluster.pid(node)):
        os.kill(worker, signal.SIGSTOP)
    for _ in range(8):
        if select.select([child.stdout], [], [], 80)[0] and child.stdout.readline():
            continue
        if node == 0:
            undecided("the control, with one paused worker, failed")
        state = "hung for 80 s" if child.poll() is None else "failed"
        child.kill()
        verdict(
            False,
            f"with {node + 1} paused workers a loop {state}; it said: {child.stderr.read()[-200:]!r}",
        )
verdict(True, "all loops ended")
