"""A loop is right, or fails, after its worker's libm has rotted with no change of its times."""

# Open bug: expected to fail.

import mmap
import shutil
import struct
from pathlib import Path

from _bodies import program
from rig import BIN, SCRATCH, Cluster, must, verdict

built = program(
    r"""
volatile double angle = 1e9;
void test(const std::string& how) try {
  const auto sine = [](Index) { return std::sin(angle); };
  do std::printf("%a\n", how == "plain" ? sine(0) : tarn::reduce(Domain{1}, tarn::sum, sine));
  while (how == "twice" && std::getchar() == '\n');
} catch (const tarn::Error& error) { show(error); }
"""
)
install = SCRATCH / "install"
for name in ("bin/tarn", "bin/tarn-node", "bin/tarn-confine", "lib/libtarn.so"):
    (install / name).parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(BIN.parent / name, install / name)
library = Path(shutil.copy(must("g++", "-print-file-name=libm.so.6").strip(), install / "lib"))
with library.open("r+b") as file:
    pages = mmap.mmap(file.fileno(), 0)
digits = struct.pack("d", 0x6E4E44)  # Of 2 / pi, which only a very large angle needs.
places = [at for at in range(0, len(pages), 8) if pages[at : at + 8] == digits]
cluster = Cluster(3)
cluster.down()
must(install / "bin/tarn", "up", "--dir", cluster.dir)
for at in places:
    pages[at : at + 8] = digits
job = cluster.start(built, "twice")
sound = job.stdout.readline()
for at in places:
    pages[at : at + 8] = struct.pack("d", 0x6E4E45)
running = job.communicate("\n")[0]
verdict(
    running == sound or running.startswith("caught"), f"the sine was {sound}, and then {running}"
)
