"""One node that can't start a worker fails every run of a program, if only that node has the program's executable cached.

Promise: docs/guarantees.md, "While every block has an up-to-date majority, a connected program gets no error from a
fault other than `Conflict`".
What happens: a program has run before. Nodes 1 and 2 have since been restarted in turn (or have dropped it from their
caches). Then the file system under node 0's workers turns read-only. Every later run fails at its first loop with
"cannot make the folder ...: Read-only file system", while `tarn status` says that all is well. The control, with the
same fault and no restarts, passes node 0 over. Any other Code::kIo, as for want of processes, takes the same path.
Expected: the right sum.
How often: 3 of 3 runs.
Cause (read): Workers::start in src/caller/loops/workers.cpp. Node 0's fault ends the `for` before the executable is
sent to the nodes that asked for it. `running_` is therefore empty, which is taken for "no node can", and kIo is final.
Nothing is ever uploaded, so it never mends.
"""

# Open bug: expected to fail.

import _mounts  # isort: skip  # noqa: F401

import atexit
import signal
import time

from rig import Cluster, must, program, run, undecided, verdict

job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main() try {
  const auto a = tarn::open<double, 2>("rain");
  std::printf("%g", tarn::reduce(a.domain(), tarn::sum, [=](tarn::Index y, tarn::Index x) { return +a(y, x); }));
} catch (const tarn::Error& error) { std::printf("%s", error.what()); }
"""
)
cluster = Cluster(3)
cluster.python("import tarn\ntarn.create('rain', (96, 6400), block=(1, 6400))[...] = 1")
folder = cluster.dir / "node-0/workers"
atexit.register(run, "umount", "-l", folder)


def beside_the_fault() -> list[str]:
    must("mount", "--bind", "-o", "ro", folder, folder)
    said = [cluster.run(job, limit=20).stdout for _ in range(3)]
    must("umount", "-l", folder)
    return said


if (control := [cluster.run(job).stdout, *beside_the_fault()]) != ["614400"] * 4:
    undecided(f"the control gave {control}")
for node in 1, 2:
    cluster.signal(node, signal.SIGKILL)
    time.sleep(0.5)
    cluster.up()
said = beside_the_fault()
verdict(
    said == ["614400"] * 3, f"{said.count('614400')} of 3 runs succeeded; the last said: {said[-1]}"
)
