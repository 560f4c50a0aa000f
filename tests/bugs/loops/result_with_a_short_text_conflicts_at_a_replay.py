"""A step is saved after a replay, though its loop's results have text whose last bytes are left unset."""

import signal

from rig import Cluster, program, signal_each, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <cstring>
using tarn::Index;
struct Report { char station[64]; long rain; };
int main(int, char** words) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string cause = words[1], form = words[2];
  const bool clears = form == "cleared";
  const auto rain = tarn::create<long>(cause + form, tarn::Domain{11000}.distributed(tarn::Distribution::block, {2500}));
  try {
    tarn::step(tarn::exclusive(rain), [&] {
      tarn::collect(rain.domain(), [=](Index k) {
        Report report;
        if (clears) std::memset(&report, 0, sizeof report);
        std::snprintf(report.station, sizeof report.station, "s%ld", k);
        rain(k) = report.rain = 3 * k;
        return report;
      });
      std::puts("collected"), std::getchar();
      if (cause == "temporary") tarn::temporary<long>(tarn::Domain{4}).get();
    });
    std::puts("saved");
  } catch (const tarn::Error& error) {
    std::printf("%.90s\n", error.what());
  }
}
""",
    "-O1",
)
cluster, seen = Cluster(3, "--threads", 2, "--memory", "256M"), {}
for form in "cleared", "unset":
    for cause in "temporary", "kill":
        child = cluster.start(built, cause, form)
        if child.stdout.readline() != "collected\n":
            undecided(str(child.communicate()))
        if cause == "kill":
            signal_each(cluster.workers(), signal.SIGKILL)
        seen[form, cause] = child.communicate("\n", timeout=120)[0].strip()
if {seen["cleared", "temporary"], seen["cleared", "kill"]} != {"saved"}:
    undecided(f"the control gave {seen}")
verdict(
    set(seen.values()) == {"saved"},
    f"kill: {seen['unset', 'kill']}; temporary: {seen['unset', 'temporary']}",
)
