"""A disk that hangs while the cluster is idle holds up no program whose executable the nodes have already."""

import time

from _nodes import hanging_writes, kill, prepare, settle, start
from rig import SCRATCH, Cluster, must, program, verdict

job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main() {
  const auto a = tarn::open<long, 2>("a");
  tarn::forall(a.domain(), [=](tarn::Index i, tarn::Index j) { a(i, j) += 1; });
  std::printf("%ld\n", +a(63, 63));
}
"""
)
c = Cluster(4)
kill(c, 3)
start(c, 3, env=hanging_writes("/node-3/", SCRATCH / "bad"))
settle(c)
prepare(c, "tarn.create('a', (64, 64), 'int64', block=(1, 64))")
must(job, env=c.env)
time.sleep(10)  # Until the store writes nothing that would show the hang.
(SCRATCH / "bad").touch()
done = c.run(job, limit=120)
(SCRATCH / "bad").unlink()
verdict(done.stdout == "2\n", f"the loop: {done.stdout}{done.stderr[-200:]}")
