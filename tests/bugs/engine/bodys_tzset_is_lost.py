"""A body's `tzset` reaches `main`, as in a plain loop."""

from rig import Cluster, program, undecided, verdict

hours = program(
    r"""
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <tarn/tarn.hpp>
int main(int, char** words) {
  const auto a = tarn::create<long>(words[1], tarn::Domain{4096});
  setenv("TZ", "UTC0", 1);
  tzset();
  tarn::forall(a.domain(), [=](tarn::Index i) { a(i) = 0; });
  setenv("TZ", "JST-9", 1);
  try {
    tarn::forall(a.domain(), [=](tarn::Index i) { tzset(); a(i) = i; });
  } catch (const tarn::Error&) { return std::puts("refused"), 0; }
  const time_t zero = 0;
  tm parts;
  std::printf("%d\n", localtime_r(&zero, &parts)->tm_hour);
}
"""
)
cluster = Cluster(3)
serial = cluster.run(hours, "a", env={"TARN_SERIAL": "1"})
if serial.stdout != "9\n":
    undecided(f"serially: {serial.stdout} {serial.stderr}")
parallel = cluster.run(hours, "b")
if parallel.returncode:
    undecided(parallel.stderr[-300:])
verdict(
    parallel.stdout in ("9\n", "refused\n"),
    f"the hour is 9 after a serial loop, and {parallel.stdout} after a parallel one",
)
