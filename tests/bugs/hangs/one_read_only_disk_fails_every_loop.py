"""A node that can't start a worker is passed over, even if only it has the program's executable cached."""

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
