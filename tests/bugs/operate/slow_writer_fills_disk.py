"""A worker whose temporary file grows into the disk's last fortieth is killed, however slowly it writes."""

import os
import shutil

from _lab import Lab, said, small_disk, until
from rig import program, undecided, verdict

disk = small_disk("size=640m")
tracer = program(
    r"""
#include <fcntl.h>
#include <unistd.h>
#include <cstdlib>
#include <tarn/tarn.hpp>
int main(int, char** argv) {
  const int pause = std::atoi(argv[1]);
  tarn::forall(tarn::Domain{1}, [=](tarn::Index) {
    const char line[1 << 16] = "trace";
    const int file = open((std::string(std::getenv("TMPDIR")) + "/trace.log").c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
    while (true) {
      (void)!write(file, line, sizeof line);
      usleep(pause);
    }
  });
}
"""
)
lab = Lab(data=disk)
ann, bob = lab.user("ann"), lab.user("bob")
free = lambda: shutil.disk_usage(disk).free
with open(disk / "other-data", "wb") as filler:
    os.posix_fallocate(filler.fileno(), 0, free() - (36 << 20))

if "filling the node's disk" not in (control := said(ann.run(tracer, 7000, limit=40), 400)):
    undecided(f"the control was not stopped: {control}")
until(lambda: free() > 30 << 20, 10)

running = ann.start(tracer, 31000)
least = free()


def was_stopped() -> bool:
    global least
    least = min(least, free())
    return running.poll() is not None or free() > least + (2 << 20)


until(lambda: was_stopped() or least == 0, 50)
if until(was_stopped, 3):
    verdict(True, f"the slow writer was stopped with {least >> 20} MiB free")
write = bob.python(
    "import numpy, tarn; tarn.create('b', (100000,))[...] = numpy.random.rand(100000)", limit=45
)
verdict(
    False,
    f"Ann's worker still runs with {least} bytes free of 640 MiB, and Bob's write of 0.8 MB: {said(write)}",
)
