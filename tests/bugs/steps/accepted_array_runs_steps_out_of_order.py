"""After an array in doubt is accepted, a resumed job does not run a lost step after its successor."""

import time

from _nodes import accept_arrays, kill, lose_disk, settle, start, status, until
from rig import TARN, Cluster, must, program, undecided, verdict

jobs = program(
    r"""
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
constexpr int kJobs = 200;
int main(int count, char**) {
  const auto rows = tarn::Domain{12, kJobs}.distributed(tarn::Distribution::block, tarn::Point<2>{1, kJobs});
  if (count > 1) return tarn::create<long>("a", rows), 0;
  for (int job = 0; job < kJobs; ++job) {
    const int x = job % 12, y = (x + 5) % 12;
    const std::string name = "job-" + std::to_string(job);
    try {
      const auto a = tarn::open<long, 2>("a");
      const bool first = tarn::step(tarn::named(name + "/1"), [&] { a(y, job) = a(x, job) + 1; });
      const bool second = tarn::step(tarn::named(name + "/2"), [&] { a(x, job) = a(y, job) * 10; });
      if (a(x, job) == 10 && a(y, job) == 1) std::puts("right");
      else std::printf("%s ran steps %d%d and gave x=%ld y=%ld\n", name.c_str(), first, second, +a(x, job), +a(y, job));
    } catch (const tarn::Error&) { std::puts("threw"); }
  }
}
""",
    "-O0",
)
cluster = Cluster(6)
must(jobs, "create", env=cluster.env)
settle(cluster)
kill(cluster, 5)
if set(must(jobs, env=cluster.env).split()) != {"right"}:
    undecided("the first run went wrong")
time.sleep(2)
lose_disk(cluster, 3, 4)
start(cluster, 3, 4, 5)
if not until(
    lambda: cluster.tarn("recover", "--yes", "--accept-loss") and status(cluster)["serving"], 50, 1
):
    undecided("the cluster did not resume")
accept_arrays(cluster)
lines = must(jobs, env=cluster.env).splitlines()
wrong = [line for line in lines if line not in ("right", "threw")]
must(TARN, "accept", "--resume-steps", "a", env=cluster.env)
if set(must(jobs, env=cluster.env).split()) != {"threw"}:
    verdict(False, "a job went on, though no command had named it")
must(TARN, "accept", "--resume-steps", "--all", env=cluster.env)
verdict(
    not wrong,
    f"{lines.count('right')} jobs gave x=10 y=1, {lines.count('threw')} threw, and {len(wrong)} went wrong with no error {wrong[:1]}",
)
