"""`tarn c++` builds the same executable with its precompiled header, without it, and whatever befalls it."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from rig import BIN, SCRATCH, TARN, must, run, verdict

for folder in "bin", "tmp":
    (SCRATCH / folder).mkdir()
shutil.copy(TARN, "bin")
shutil.copytree(BIN / "../include", "include")
os.symlink(BIN / "../lib", "lib")
os.environ["TMPDIR"] = str(SCRATCH / "tmp")
cache = SCRATCH / f"tmp/tarn-headers-{os.geteuid()}"
(SCRATCH / "job.cpp").write_text(
    """#include <cstdio>
#include <tarn/tarn.hpp>
int main() { std::printf("%g", tarn::reduce(tarn::Domain(9), tarn::sum, [](auto k) { return std::pow(k, 0.3); })); }
"""
)


def build(name="job"):
    must("bin/tarn", "c++", "job.cpp", "-o", name)
    return (SCRATCH / name).read_bytes()


def kept():
    return list(cache.rglob("*.gch"))


def expect(holds, what):
    if not holds:
        verdict(False, f"not so: {what}")


cache.mkdir()
cache.chmod(0o777)
plain = build()
expect(not kept(), "a folder that others may write is left alone")

cache.chmod(0o700)
for age in range(20):
    (cache / str(age)).mkdir()
    os.utime(cache / str(age), (age, age))
expect(set(ThreadPoolExecutor().map(build, "abc")) == {plain}, "three builds at once agree")
expect(len(kept()) == 1 and len(os.listdir(cache)) == 8, "one is made, and the oldest entries go")
expect(build() == plain, "the header changes nothing")

(header,) = kept()
half = header.stat().st_size // 2
os.truncate(header, half)
expect(build() == plain, "a damaged header changes nothing")
expect(header.stat().st_size > half, "g++ reads the header, and a damaged one is replaced")

with open("include/tarn/loops.hpp", "a") as file:
    file.write('static_assert(false, "another version");\n')
expect("another version" in run("bin/tarn", "c++", "-c", "job.cpp").stderr, "new headers count")
verdict(True, "every build was the same")
