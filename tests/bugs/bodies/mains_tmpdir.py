"""A file that main put in $TMPDIR is silently missing in a body, and one that a body puts there never reaches main.

Promise: docs/program/loops.md, a loop fails if a body reads an environment variable that is set, or uses a path "that
the worker can't open"; docs/guarantees.md, a body "computes what it would in a serial loop ... or fails its loop".
What happens: $TMPDIR is set, as batch systems do. In a body, getenv gives the worker's own folder, and failing to open
a file there is not refused. The stream reads 0, and the loop succeeds, with only a note that it ran serially.
Expected: main's value, or an error.
How often: always.
Cause: caller/library/interposed.cpp. check_variable exempts TMPDIR, and check_path exempts is_in_workers_folder,
also for a file that no body has made.
"""

# Open bug: expected to fail.

from _serial import check
from rig import SCRATCH

check(
    r"""
#include <filesystem>
#include <fstream>

std::filesystem::path staged() { return std::filesystem::temp_directory_path() / "gain.txt"; }
double read_gain() {
  double gain = 0;
  std::ifstream(staged()) >> gain;
  return gain;
}

void test() {
  std::ofstream(staged()) << 2.5;
  const auto out = fresh<double>("out", Domain(10));
#ifdef CONTROL
  tarn::forall(out.domain(), [=, gain = read_gain()](Index k) { out(k) = gain * (k + 1); });
#else
  tarn::forall(out.domain(), [=](Index k) { out(k) = read_gain() * (k + 1); });
#endif
  compare("scaled by the file's gain", out.get(), [](Index k) { return read_gain() * (k + 1); });
}
""",
    env={"TMPDIR": str(SCRATCH)},
)
