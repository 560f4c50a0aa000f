"""A node that can no longer see its installation is passed over, from C++ and from Python."""

import shutil
import signal
import time

from rig import BIN, SCRATCH, Cluster, must, program, undecided, verdict

job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main() try {
  const auto a = tarn::open<double, 2>("rain");
  std::printf("%g\n", tarn::reduce(a.domain(), tarn::sum, [=](tarn::Index y, tarn::Index x) { return +a(y, x); }));
} catch (const tarn::Error& error) { std::printf("%s\n", error.what()); }
"""
)
own = SCRATCH / "install"
(own / "bin").mkdir(parents=True)
for name in "tarn", "tarn-node", "tarn-confine", "tarn-worker", "tarn-files":
    shutil.copy(BIN / name, own / "bin")
(own / "lib").symlink_to(BIN.parent / "lib")

cluster = Cluster(3)
cluster.signal(2, signal.SIGKILL)
time.sleep(0.5)
must(own / "bin/tarn", "up", "--dir", cluster.dir)
if cluster.python(
    "import tarn\ntarn.create('rain', (96, 6400), block=(1, 6400))[...] = 1"
).returncode:
    undecided("the array could not be made")


def both() -> list[str]:
    wait = {"TARN_WAIT": "5"}
    runs = cluster.run(job, env=wait, limit=30), cluster.python(
        "import tarn\nprint(int(tarn.open('rain').sum()))", env=wait, limit=30
    )
    return [(done.stdout + done.stderr).strip()[-130:] for done in runs]


time.sleep(6)  # The restarted node takes its groups back.
if (control := both()) != ["614400"] * 2:
    undecided(f"the control gave {control}")
own.rename(SCRATCH / "moved")
cpp, python = both()
verdict(cpp == python == "614400", f"C++: {cpp}; Python: {python}")
