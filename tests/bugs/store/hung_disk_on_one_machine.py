"""On a cluster that `tarn up` starts, a loop goes on without a node whose disk hangs."""

import time

from _nodes import hanging_writes, kill, start, settle, prepare, status
from rig import SCRATCH, Cluster, program, verdict

job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main() {
  const auto a = tarn::open<long, 2>("a");
  tarn::forall(a.domain(), [=](tarn::Index i, tarn::Index j) { a(i, j) += 1; });
  std::puts("saved");
}
"""
)
c = Cluster(4)
kill(c, 3)
start(c, 3, env=hanging_writes("/cluster/node-3", SCRATCH / "bad"))
settle(c)
prepare(c, "tarn.create('a', (64, 64), 'int64', block=(1, 64))")
time.sleep(5)
(SCRATCH / "bad").touch()
done = c.run(job, limit=25)
states = [n["state"] for n in status(c)["nodes"]]
(SCRATCH / "bad").unlink()
verdict(
    done.stdout.strip() == "saved", f"the loop: {done.stdout}{done.stderr[-200:]}; nodes {states}"
)
