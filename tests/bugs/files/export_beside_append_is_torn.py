"""An export of a growing array and its running total is of one state, though a day is added as it creates its file."""

import os

from _files import Lab, shim
from rig import program, undecided, verdict

daily = program(
    """#include <tarn/tarn.hpp>
int main() {
  const auto total = tarn::open<double, 1>("total");
  tarn::extend<double, 1>("days", 1, [&](const auto& days, tarn::Index day) {
    days(day) = 1;
    total(0) += 1;
  });
}""",
    "-O0",
)
lab = Lab()
lab.py('tarn.create("days", 1, dims=["time"], growing=True)[0] = 1')
lab.py('tarn.create("total", 1, dims=["one"])[0] = 1')
adds_a_day = shim(
    """#include <stdlib.h>
int mkdir(const char* path, mode_t mode) {
  if (strstr(path, "/days") && access("added", F_OK) != 0) {
    unsetenv("LD_PRELOAD");
    system("./%s && touch added");
  }
  return ((int (*)(const char*, mode_t))dlsym(RTLD_NEXT, "mkdir"))(path, mode);
}"""
    % daily.name
)
done = lab.tarn("export", "days", "total", "backup.zarr", env=adds_a_day)
if not os.path.exists("added"):
    undecided(f"no day was added: {done.stderr[-200:]}")
if done.returncode:
    verdict(False, f"the export failed: {done.stderr}")
for name in "days", "total":
    lab.ok("import", "backup.zarr", "--var", name, "--as", f"restored/{name}")
days, total = lab.py(
    'print(len(tarn.open("restored/days")), int(tarn.open("restored/total")[0]))'
).split()
verdict(days == total, f"the backup has {days} day(s), and a total of {total}")
