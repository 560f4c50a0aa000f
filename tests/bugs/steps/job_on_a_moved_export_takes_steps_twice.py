"""A job doesn't save its steps again in an export of its array, in the same cluster or another."""

from rig import Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <string>
int main(int, char** words) {
  const auto total = words[1][0] == 'n' ? tarn::create<double>("total", tarn::Domain{100}) : tarn::open<double, 1>("total");
  try {
    for (int day = 0; day < 3; ++day)
      tarn::step(tarn::named("run/day-" + std::to_string(day)), [&] { tarn::forall(total.domain(), [=](tarn::Index k) { total(k) += 1; }); });
  } catch (const tarn::Error&) {
  }
  std::printf("%g", +total(0));
}
"""
)
first = Cluster()
if (
    first.run(built, "new").stdout != "3"
    or first.tarn("export", "total", "total.nc").returncode
    or first.tarn("rm", "total").returncode
):
    undecided("the job or its export failed")
totals = []
for cluster in first, Cluster():
    if (done := cluster.tarn("import", "total.nc", "--var", "total", "--as", "total")).returncode:
        undecided(done.stderr)
    totals.append(cluster.run(built, "old").stdout)
if totals[0] != "3":
    undecided(f"the control gave {totals[0]}")
verdict(totals[1] == "3", f"three days add up to {totals[1]} in the other cluster")
