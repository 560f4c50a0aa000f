"""A running worker's code stays in memory, where later damage to the node's copy on disk can't reach it."""

import os
import re
from pathlib import Path

from _bodies import program
from rig import Cluster, verdict

built = program(
    r"""
void test(const std::string&) {
  const auto a = fresh<long>("a", Domain{100});
  tarn::forall(a.domain(), [=](Index k) { a(k) = getpid(); });
  std::printf("%ld\n", +a(0));
  std::getchar();
}
"""
)
job = Cluster(3).start(built)
worker = Path("/proc", job.stdout.readline().strip())
copy = re.escape(os.readlink(worker / "exe"))
flags = re.findall(
    rf" r-xp [^\n]*{copy}\n.*?VmFlags:([^\n]*)", (worker / "smaps").read_text(), re.S
)
job.communicate("\n")
verdict(any("lo" in each.split() for each in flags), f"its code has the flags {flags}")
