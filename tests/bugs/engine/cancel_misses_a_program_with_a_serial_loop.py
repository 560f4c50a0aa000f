"""A program that keeps calling a serial loop which needs it can be cancelled by the ID that `tarn status` showed a second ago."""

import time

from _bodies import program
from _nodes import status, until
from rig import Cluster, undecided, verdict

built = program(
    r"""
#include <ctime>
void test(const std::string&) try {
  const auto year = fresh<int>("year", Domain{10});
  for (int hour = 0;; ++hour) {
    tarn::forall(year.domain(), [=](Index k) {
      const std::time_t time = k * 40000000;
      year(k) = std::gmtime(&time)->tm_year;
    });
    tarn::forall(year.domain(), [=](Index k) { year(k) += 1900; });
    if (hour == 2) std::puts("runs");
  }
} catch (const std::exception& error) { show(error); }
"""
)
cluster = Cluster(3)
child = cluster.start(built)
child.stdout.readline()
for _ in range(3):
    shown = []
    if not until(lambda: shown.extend(status(cluster).get("programs", [])) or shown, 30):
        undecided("the program is not listed")
    time.sleep(1)
    if (done := cluster.tarn("cancel", shown[0]["id"])).returncode == 0:
        said = child.communicate(timeout=60)[0]
        verdict("was cancelled" in said, said)
verdict(False, done.stderr)
