"""A step that is running while its job is restored doesn't enter the restored ledger.

With CONTROL=1 the first program ends before the rename.
"""

import os

from rig import SCRATCH, TARN, Cluster, must, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main(int count, char** words) {
  const tarn::Domain all{1000};
  const auto total = tarn::list("total").empty() ? tarn::create<long>("total", all) : tarn::open<long, 1>("total");
  const int days = std::atoi(words[1]);
  try {
    for (int day = 1; day <= days; ++day) {
      tarn::step(tarn::named("run/day-" + std::to_string(day)), [&] {
        tarn::forall(all, [=](tarn::Index k) { total(k) += 1; });
        if (count > 2 && day == days) std::puts("busy"), std::fflush(stdout), std::getchar();
      });
    }
    std::printf("%ld\n", +total(0));
  } catch (const tarn::Error&) { std::puts("refused"); }
}
"""
)
cluster = Cluster()
must(built, 2, env=cluster.env)
must(TARN, "backup", SCRATCH / "backups", env=cluster.env)
slow = cluster.start(built, 5, "waits")
if slow.stdout.readline() != "busy\n":
    undecided("the job did not reach day 5")
if "CONTROL" in os.environ:
    slow.communicate("\n")
must("/usr/bin/python3", "-c", "import tarn; tarn.rename('total', 'spoilt')", env=cluster.env)
restored = cluster.tarn("restore", SCRATCH / "backups", "--job", "run")
if slow.poll() is None:
    slow.communicate("\n")
said = "refused" if restored.returncode else must(built, 6, env=cluster.env).strip()
verdict(said in ("refused", "6"), f"after six days the job gave: {said}")
