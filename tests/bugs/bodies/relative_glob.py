"""glob with a relative pattern does not silently find nothing in a body."""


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
