"""A program aborts if the function of `tarn::extend` fills the new part with an OpenMP team. The same code works in `tarn::step`.

Promise: docs/program/growing.md, "The function fills it as one step"; docs/reference/steps.md, "A step covers its own thread, and the
OpenMP teams and tasks that it starts".
What happens: every thread of the team but the first is told that the handle which it was just given "was used after the array was
removed, or extended and opened anew, or it was never opened". That is thrown inside the region, so the program dies of SIGABRT.
Expected: the array has its new row, with the team's values.
How often: 3 of 3 runs.
Cause (read, and the trigger predicted from it): src/caller/loops/arrays.hpp keys an extension's private handle by
std::this_thread::get_id() (Arrays::add_private, find, own, visible). Crew::run in src/caller/library/crew.cpp passes the step on to the
team's threads, but not that identity.
"""

# Open bug: expected to fail.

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
