"""A for_lines that has to copy its input into better blocks ends while another program keeps writing that input."""

import os
import time

from rig import Cluster, program, undecided, verdict

os.environ.pop("TARN_POLICY", None)  # As users have it.

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <cstdio>
#include <string>
using tarn::Index;
int main(int, char** argv) {
  const std::string role = argv[1];
  const tarn::Domain grid = tarn::Domain{256, 16384}.distributed(tarn::Distribution::block, {8, 16384});
  if (role == "make") {
    const auto days = tarn::create<double>("days", grid);
    tarn::create<double>("totals", grid);
    tarn::forall(grid, [=](Index day, Index x) { days(day, x) = day + x; });
    return 0;
  }
  const auto days = tarn::open<double, 2>("days");
  if (role == "write")
    for (double reading = 0;; usleep(50'000)) days(0, 0) = ++reading;
  const auto totals = tarn::open<double, 2>("totals");
  if (role == "forall") tarn::forall(grid, [=](Index day, Index x) { totals(day, x) = 2 * days(day, x); });
  if (role == "lines")
    tarn::for_lines(tarn::axis(0), tarn::in(days), tarn::out(totals),
                    [](Index, std::span<const double> series, std::span<double> total) {
                      double sum = 0;
                      for (std::size_t k = 0; k < series.size(); ++k) total[k] = sum += series[k];
                    });
  std::printf("ended\n");
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "96M")


def seconds_of(role: str, limit: float) -> float | None:
    began = time.monotonic()
    done = cluster.run(built, role, limit=limit, env={"TARN_REPORT": "1"})
    print(role, done.returncode, done.stderr[-600:])
    if done.returncode not in (0, 124):
        undecided(f"{role} failed: {done.stderr[-200:]}")
    return None if done.returncode else time.monotonic() - began


seconds_of("make", 60)
alone = seconds_of("lines", 60)
writer = cluster.start(built, "write")
time.sleep(1)
plain = seconds_of("forall", 60)
if alone is None or plain is None:
    undecided("a control did not end")
limit = max(45, 10 * alone)
beside = seconds_of("lines", limit)
verdict(
    beside is not None,
    f"for_lines took {alone:.1f} s alone, and a forall {plain:.1f} s beside the writer. "
    + (
        f"for_lines beside the writer had not ended after {limit:.0f} s"
        if beside is None
        else f"for_lines beside it took {beside:.1f} s"
    ),
)
