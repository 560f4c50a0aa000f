"""After a whole restore, a job that swaps two arrays by name still saves no step twice."""

import os

from rig import TARN, Cluster, must, program, verdict

JOB = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main(int, char** words) try {
  const std::string p = words[1];
  if (tarn::list(p).empty())
    for (const char* name : {"now", "next"}) tarn::create<long>(p + name, tarn::Domain{8});
  for (int k = 0; k < std::atoi(words[2]); ++k) {
    auto now = tarn::open<long, 1>(p + "now"), next = tarn::open<long, 1>(p + "next");
    if (!tarn::step(tarn::named(p + std::to_string(k)), [&] { next(0) = now(0) + 1; })) continue;
    tarn::rename(p + "now", p + "spare");
    tarn::rename(p + "next", p + "now");
    tarn::rename(p + "spare", p + "next");
    tarn::accept_job(p.substr(0, p.size() - 1));
  }
  std::printf("%ld\n", +tarn::open<long, 1>(p + "now")(0));
} catch (const tarn::Error&) { std::puts("refused"); }
""",
    "-O0",
)
cluster = Cluster()


def job(prefix: str, steps: int) -> str:
    return must(JOB, prefix, steps, env=cluster.env).strip()


job("before/", 3)
job("after/", 0)
if "CONTROL" not in os.environ:
    must(TARN, "backup", "backups", env=cluster.env)
    cluster.down()
    cluster = Cluster()
    must(TARN, "restore", "backups", env=cluster.env)
job("after/", 3)
seen = [job("before/", 4), job("after/", 4)]
verdict(
    set(seen) == {"4"},
    f"4 steps count to {seen[0]} if 3 were saved before the backup, and to {seen[1]} if 3 were saved after the restore",
)
