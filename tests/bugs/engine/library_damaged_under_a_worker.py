"""A loop is right, or fails, after a table has been damaged in a library that its running worker has loaded from the installation."""

import shutil
import struct
from pathlib import Path

from _bodies import program
from rig import BIN, SCRATCH, Cluster, must, undecided, verdict

built = program(
    r"""
volatile double angle = 1e9;
void test(const std::string&) try {
  do {
    std::printf("%d\n", tarn::reduce(Domain{1}, tarn::sum, [](Index) { return std::sin(angle); }) == std::sin(angle));
  } while (std::getchar() == '\n');
} catch (const tarn::Error& error) { show(error); }
"""
)
install = SCRATCH / "install"
for name in ("bin/tarn", "bin/tarn-node", "bin/tarn-confine", "lib/libtarn.so"):
    (install / name).parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(BIN.parent / name, install / name)
library = Path(shutil.copy(must("g++", "-print-file-name=libm.so.6").strip(), install / "lib"))
digits = struct.pack("d", 0x6E4E44)  # Of 2 / pi, which only a very large angle needs.
if digits not in (contents := library.read_bytes()):
    undecided("the library has no such table")
cluster = Cluster(3)
cluster.down()
must(install / "bin/tarn", "up", "--dir", cluster.dir)
job = cluster.start(built)
if (said := job.stdout.readline()) != "1\n":
    undecided(f"before the damage, the program said: {said}")
with library.open("r+b") as file:
    file.write(contents.replace(digits, struct.pack("d", 0x6E4E45)))
said = job.communicate("\n")[0]
verdict(
    said == "1\n" or said.startswith("caught"), f"asked whether the sines agree, it said: {said}"
)
