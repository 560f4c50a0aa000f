"""`settle` doesn't call a step saved once a restore has undone it, even if its job began after the backup.

With CONTROL=1 the job has saved another step before the backup, and `settle` throws.
"""

import os

from rig import SCRATCH, TARN, Cluster, must, program, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main(int, char** words) {
  const std::string what = words[1];
  if (what == "create") return tarn::create<long>("total", tarn::Domain{100}), 0;
  const auto total = tarn::open<long, 1>("total");
  if (what == "add") return tarn::step(tarn::named(words[2]), [&] { total(0) += 1; }), 0;
  if (what == "idle") return tarn::step(tarn::named(words[2]), [&] { total(1) += 1; }), 0;
  try {
    std::printf("%s", tarn::settle(words[2]) ? "saved" : "unsaved");
  } catch (const tarn::Error&) { std::printf("refused"); }
  std::printf(" %ld\n", +total(0));
}
"""
)
cluster = Cluster()
must(built, "create", env=cluster.env)
if "CONTROL" in os.environ:
    must(built, "idle", "correction/prepare", env=cluster.env)
must(TARN, "backup", SCRATCH / "backups", env=cluster.env)
must(built, "add", "correction/apply", env=cluster.env)
must(TARN, "rm", "total", env=cluster.env)
must(TARN, "restore", SCRATCH / "backups", "total", env=cluster.env)
answer, total = must(built, "settle", "correction/apply", env=cluster.env).split()
verdict(
    answer != "saved" or total == "1",
    f"settle said {answer}, and the array that the step added 1 to holds {total}",
)
