"""A loop ends, though another program keeps replacing a large file beside the cluster's folder."""

import os
import subprocess
import tempfile
import time

import rig
from _lab import small_disk
from rig import must, program, verdict

disk = small_disk("size=900M")
looper = program(
    r"""
#include <unistd.h>
#include <iostream>
#include <tarn/tarn.hpp>
int main() {
  const auto a = tarn::create<long>("a", tarn::Domain(60));
  tarn::forall(a.domain(), [=](tarn::Index i) { usleep(200000); a(i) += i; });
  std::cout << tarn::reduce(a.domain(), tarn::sum, [=](tarn::Index i) { return long(a(i)); });
}
"""
)
tempfile.tempdir, rig.SCRATCH = None, disk


def checkpoint():
    must("fallocate", "-l", "250M", disk / "restart.tmp")
    os.rename(disk / "restart.tmp", disk / "restart.nc")


checkpoint()
running, began = rig.Cluster(3).start(looper), time.monotonic()
while running.poll() is None and time.monotonic() < began + 200:
    try:
        running.wait(2)
    except subprocess.TimeoutExpired:
        checkpoint()
running.kill()
said = running.communicate()
verdict(said[0] == "1770", f"after {time.monotonic() - began:.0f} s the program said {said}")
