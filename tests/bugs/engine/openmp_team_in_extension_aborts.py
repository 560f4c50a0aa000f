"""The function of `tarn::extend` may fill the new part with an OpenMP team."""

from rig import Cluster, program, undecided, verdict

program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;

void fill(const tarn::Array<float, 2>& series, Index day) {
#pragma omp parallel for num_threads(4)
  for (Index station = 0; station < 100; ++station) series(day, station) = station;
}

int main(int, char** words) {
  const std::string name = words[1];
  auto series = tarn::create<float>(name, tarn::Domain{1, 100}.growing());
  if (name == "step")
    tarn::step([&] { fill(series, 0); });
  else
    series = tarn::extend<float, 2>(name, 1, fill);
  double total = 0;
  for (const float value : series.get()) total += value;
  std::printf("%g\n", total);
}
""",
    "-fopenmp",
)

cluster = Cluster()
control = cluster.run("./program", "step")
if control.stdout.strip() != "4950":
    undecided(f"the control failed: {(control.stdout + control.stderr)[-300:]}")
done = cluster.run("./program", "extend")
verdict(
    done.stdout.strip() == "4950",
    f"an extension filled by a team exited {done.returncode}: {(done.stdout + done.stderr)[-200:]}",
)
