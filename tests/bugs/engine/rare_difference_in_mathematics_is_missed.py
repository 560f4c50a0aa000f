"""A node refuses a program whose mathematical library differs from its own, even for only a few arguments."""

import os
import struct
from pathlib import Path

from _bodies import account, program
from rig import SCRATCH, Cluster, must, undecided, verdict

built = program(
    r"""
volatile double angle = 1e9;
void test(const std::string&) try {
  std::printf("%d", tarn::reduce(Domain{1}, tarn::sum, [](Index) { return std::sin(angle); }) == std::sin(angle));
} catch (const tarn::Error& error) { show(error); }
"""
)
library = Path(must("g++", "-print-file-name=libm.so.6").strip()).read_bytes()
digits = struct.pack("d", 0x6E4E44)  # Of 2 / pi, which only a very large angle needs.
if digits not in library:
    undecided("the library has no such table")
cluster = Cluster(3)
said = []
for contents in library, library.replace(digits, struct.pack("d", 0x6E4E45)):
    (SCRATCH / "libm.so.6").write_bytes(contents)
    said.append(cluster.run(built, env={"LD_LIBRARY_PATH": os.fspath(SCRATCH)}))
if said[0].stdout != "1":
    undecided("with a true copy, " + account(said[0]))
verdict("mathematics library" in said[1].stdout, account(said[1]))
