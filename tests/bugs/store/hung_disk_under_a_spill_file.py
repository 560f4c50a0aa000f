"""A loop goes on without a node whose disk hangs under its worker's spill file, while the node's store is idle."""

import subprocess
import time

from _nodes import hanging_writes, kill, prepare, settle, start
from rig import SCRATCH, Cluster, program, undecided, verdict

job = program(
    r"""
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
#include <cstring>
#include <iostream>
#include <tarn/tarn.hpp>
// A worker doesn't inherit its node's LD_PRELOAD. Only its spill file is written in this way.
bool is_on_bad_disk() {
  char folder[4096] = {};
  syscall(SYS_getcwd, folder, sizeof folder);
  return std::strstr(folder, "/cluster/node-3/") != nullptr;
}
extern "C" __attribute__((visibility("default"))) ssize_t pwritev(int file, const iovec* pieces, int count, off_t at) {
  for (const timespec second{1, 0}; is_on_bad_disk();) syscall(SYS_nanosleep, &second, nullptr);
  return syscall(SYS_pwritev, file, pieces, count, at, 0);
}
int main() {
  const auto a = tarn::open<unsigned long, 1>("a");
  const auto total = [&] { return tarn::reduce(a.domain(), tarn::sum, [=](tarn::Index k) { return a(k) + 0; }); };
  std::cout << total() << std::endl;
  std::cin.get();
  tarn::forall(a.domain(), [=](tarn::Index k) { a(k) = tarn::Random(k)(); });
  unsigned long expected = 0;
  for (tarn::Index k = 0; k < a.domain().size(); ++k) expected += tarn::Random(k)();
  std::cout << (total() == expected ? "saved" : "wrong") << std::endl;
}
"""
)
c = Cluster(4, "--threads", 1, "--memory", "32M")
kill(c, 3)
start(c, 3, env=hanging_writes("/cluster/node-3/", SCRATCH / "bad"))
settle(c)
prepare(c, "tarn.create('a', (12 << 20,), 'uint64', block=(1 << 16,))")
child = c.start(job)
if child.stdout.readline() != "0\n":
    undecided(child.stderr.read())
time.sleep(10)  # Until the store writes nothing that would show the hang.
(SCRATCH / "bad").touch()
try:
    said = "".join(child.communicate("\n", timeout=120))
except subprocess.TimeoutExpired:
    said = "no end in 120 s"
(SCRATCH / "bad").unlink()
verdict(said == "saved\n", f"the loop: {said[-300:]}")
