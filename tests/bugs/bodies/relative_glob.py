"""glob with a relative pattern finds no files in a body, and the loop succeeds.

Promise: docs/program/loops.md, a loop "fails if a body uses a relative path".
What happens: each iteration counts its station's files with glob, and gets 0. std::remove of a relative path likewise
does nothing. The C library's own calls of opendir and unlink don't pass through Tarn's.
Expected: main's counts, or an error.
How often: always.
Cause: caller/library/interposed.cpp lists functions by name, and lacks glob, scandir, remove, rename, mkdir, statx,
fstatat and others.
"""

# Open bug: expected to fail.

from _serial import check
from rig import SCRATCH

(SCRATCH / "data").mkdir()
for station in range(4):
    for year in range(3):
        (SCRATCH / f"data/station{station}-{2000 + year}.csv").touch()

check(
    r"""
#include <glob.h>

double years_of(Index station) {
  glob_t found{};
  glob(("data/station" + std::to_string(station) + "-*.csv").c_str(), 0, nullptr, &found);
  const double count = found.gl_pathc;
  globfree(&found);
  return count;
}

void test() {
  const auto years = fresh<double>("years", Domain(4));
#ifdef CONTROL
  for (Index k = 0; k < 4; ++k) years(k) = years_of(k);
#else
  tarn::forall(years.domain(), [=](Index k) { years(k) = years_of(k); });
#endif
  compare("files of each station", years.get(), years_of);
}
"""
)
