"""A resident step of plain increments keeps within `program_memory`."""

# Open bug: expected to fail.
import shutil

from rig import SCRATCH, Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <sys/resource.h>
#include <cstdio>
using tarn::Index;
int main(int, char** words) {
  if (words[1][0] == 'i') {
    const auto count = tarn::create<int>(words[1], tarn::Domain{9000, 1000});
    tarn::step([&] {
      for (int day = 0; day < 40; ++day) tarn::forall(count.domain(), [=](Index y, Index x) { count(y, x) += 1; });
    });
  } else {
    const auto flags = tarn::create<std::int8_t>(words[1], tarn::Domain{13000, 1000});
    tarn::step([&] {
      for (int day = 0; day < 40; ++day)
        tarn::forall(flags.domain(), [=](Index y, Index x) {
          if (x % 2 == 1) flags(y, x) = day;
          if (x % 2 == 0) flags(y, x) += 1;
        });
    });
  }
  rusage use;
  getrusage(RUSAGE_SELF, &use);
  std::printf("%ld\n", use.ru_maxrss >> 10);
}
"""
)
cluster = Cluster(3, "--threads", 2, "--memory", "512M")
(SCRATCH / "capped").mkdir()
shutil.copy(cluster.dir / "client.key", SCRATCH / "capped")
settings = (
    (cluster.dir / "cluster.toml")
    .read_text()
    .replace("[[node]]", 'program_memory = "256MiB"\n\n[[node]]', 1)
)
(SCRATCH / "capped" / "cluster.toml").write_text(settings)


def peak(name: str, **env: str) -> int:
    done = cluster.run(
        built, name, env={"TARN_CLUSTER": str(SCRATCH / "capped" / "cluster.toml"), **env}
    )
    if done.returncode:
        undecided(f"the step failed: {done.stderr[-200:]}")
    return int(done.stdout)


base = peak("ints-on-workers", TARN_POLICY="workers")
peaks = {
    "ints": peak("ints"),
    "bytes": peak("bytes"),
    "ints, forced": peak("ints-forced", TARN_POLICY="program"),
}
verdict(
    max(peaks.values()) - base <= 1.15 * 256,
    f"the cap is 256 MiB, and the peak on workers {base}. Otherwise: {peaks}",
)
