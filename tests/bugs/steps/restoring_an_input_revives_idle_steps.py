"""Steps that wrote nothing never run again after an input of theirs is restored, and are skipped once that is accepted."""

import os

from rig import TARN, Cluster, must, program, verdict

JOB = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main() try {
  if (tarn::list("level").empty()) {
    tarn::create<long>("level", tarn::Domain{8});
    tarn::create<long>("limit", tarn::Domain{8})(0) = 13;
  }
  auto level = tarn::open<long, 1>("level"), limit = tarn::open<long, 1>("limit");
  for (int day = 0; day < 5; ++day) {
    tarn::step(tarn::named("job/spill-" + std::to_string(day)), [&] { if (level(0) > limit(0)) level(0) -= 10; });
    tarn::step(tarn::named("job/rain-" + std::to_string(day)), [&] { level(0) += 3; });
  }
  std::printf("%ld\n", +level(0));
} catch (const tarn::Error& error) { std::puts(error.what()); }
""",
    "-O0",
)
cluster = Cluster()
first = must(JOB, env=cluster.env).strip()
must(TARN, "backup", "backups", env=cluster.env)
must(TARN, "rm", "limit", env=cluster.env)
back = ["undelete"] if "CONTROL" in os.environ else ["restore", "backups"]
must(TARN, *back, "limit", env=cluster.env)
if "tarn job accept 'job'" not in (said := must(JOB, env=cluster.env)):
    verdict(False, f"beside another input, the job gave {said}")
must(TARN, "job", "accept", "job", env=cluster.env)
again = must(JOB, env=cluster.env).strip()
verdict(again == first, f"the finished job left {first}, and running it again left {again}")
