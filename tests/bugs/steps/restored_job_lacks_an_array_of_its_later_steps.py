"""`tarn restore --job` also brings an array that only the job's later steps wrote.

With CONTROL=1 the command also names both arrays.
"""

import os

from rig import SCRATCH, TARN, Cluster, must, program, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main(int, char** words) {
  const auto get = [](const char* name) {
    return tarn::list(name).empty() ? tarn::create<long>(name, tarn::Domain{10}) : tarn::open<long, 1>(name);
  };
  const std::string job = words[1];
  try {
    const auto year = get("year"), total = get("total");
    tarn::step(tarn::named(job + "/compute"), [&] { year(0) = std::atoi(words[2]); });
    if (words[3] == std::string("all")) tarn::step(tarn::named(job + "/add"), [&] { total(0) += year(0); });
    std::printf("%ld\n", +total(0));
  } catch (const tarn::Error&) { std::puts("refused"); }
}
"""
)
cluster = Cluster()
must(built, "2026", 100, "all", env=cluster.env)
must(built, "2027", 7, "half", env=cluster.env)
must(TARN, "backup", SCRATCH / "backups", env=cluster.env)
must(built, "2027", 7, "all", env=cluster.env)
must(TARN, "rm", "year", "total", env=cluster.env)
names = ["year", "total"] if "CONTROL" in os.environ else []
restored = cluster.tarn("restore", SCRATCH / "backups", *names, "--job", "2027")
said = "refused" if restored.returncode else must(built, "2027", 7, "all", env=cluster.env).strip()
verdict(said in ("refused", "107"), f"100 and 7 were added up, and the restored job gave: {said}")
