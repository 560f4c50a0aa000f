"""A body's gmtime overwrites the result that main holds, as a plain loop's does."""

from rig import Cluster, program, verdict

exe = program(
    r"""
#include <cstdio>
#include <ctime>
#include <tarn/tarn.hpp>
int main() {
  const std::time_t zero = 0;
  const std::tm* shared = std::gmtime(&zero);
  tarn::forall(tarn::Domain{3}, [](tarn::Index k) {
    const std::time_t later = k * 366 * 86400;
    std::gmtime(&later);
  });
  std::printf("%d\n", shared->tm_year);
}
"""
)
year = Cluster(3).run(exe).stdout.strip()
verdict(year == "72", f"main's result has the year {year}, where a plain loop leaves 72")
