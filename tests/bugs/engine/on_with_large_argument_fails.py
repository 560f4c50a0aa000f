"""A `tarn::on` with over 1 KiB of arguments gives the plain sum, also if it is suspended."""

from rig import Cluster, program, undecided, verdict

program(
    r"""
#include <array>
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;
constexpr Index kDays = 365, kRows = 180, kColumns = 360, kStations = 50000;
using Weights = std::array<float, kDays>;

int main(int, char** words) {
  const auto sst = tarn::create<float>(words[1], tarn::Domain(kDays, kRows, kColumns));
  tarn::forall(sst.domain(), [=](Index day, Index y, Index x) { sst(day, y, x) = (day + y + x) % 31; });
  double plain = 0;  // Of small integers, and so exact.
  for (Index k = 0; k < kStations; ++k)
    for (Index day = 0; day < kDays; ++day)
      plain += (k + day) % 7 * ((day + k * 7919 % kRows + k * 104729 % 1009 % kColumns) % 31);

  for (int run = 0; run < 4; ++run) try {
    const double total = tarn::reduce(tarn::Domain(kStations), tarn::sum, [=](Index k) {
      const Index y = k * 7919 % kRows, x = k * 104729 % 1009 % kColumns;
      Weights weights;
      for (Index day = 0; day < kDays; ++day) weights[day] = (k + day) % 7;
      return tarn::on(sst(0, y, x), [=](const Weights& w) {
        double sum = 0;
        for (Index day = 0; day < kDays; ++day) sum += w[day] * sst(day, y, x);
        return sum;
      }, weights);
    });
    total == plain ? std::puts("same") : std::printf("%.17g for %.17g\n", total, plain);
  } catch (const tarn::Error& error) {
    std::printf("%.140s\n", error.what());
  }
}
"""
)

cluster = Cluster(3, "--threads", 1, "--memory", "512M")
control = cluster.run("./program", "control", env={"TARN_POLICY": "fetch"})
if control.stdout.split() != ["same"] * 4:
    undecided(f"the control failed: {(control.stdout + control.stderr)[-300:]}")
done = cluster.run("./program", "subject")
lines = done.stdout.splitlines()
bad = [line for line in lines if line != "same"]
if not bad and len(lines) != 4:
    undecided(f"the program exited {done.returncode}: {done.stderr[-300:]}")
verdict(
    not bad,
    f"{len(bad)} of 4 correct loops failed, and none with TARN_POLICY=fetch: {bad[0]}"
    if bad
    else "4 loops gave the plain sum",
)
