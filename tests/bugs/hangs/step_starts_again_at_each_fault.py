"""A step of ten loops, each of 0.3 s, ends though its workers are killed every 2 s."""

import select
import signal

from _bodies import program
from rig import Cluster, signal_each, undecided, verdict

built = program(
    r"""
void test(const std::string&) {
  const auto a = fresh<long>("a", Domain{1});
  for (const int loops : {1, 10}) {
    tarn::step([&] {
      for (int k = 0; k < loops; ++k) tarn::forall(a.domain(), [=](Index i) { usleep(300'000), a(i) = a(i) + 1; });
    });
    std::printf("%ld\n", +a(0));
  }
}
"""
)
cluster = Cluster(3)
job = cluster.start(built)
if job.stdout.readline() != "1\n":
    undecided(job.stderr.read()[-300:])
for _ in range(5):
    if select.select([job.stdout], [], [], 2)[0]:
        said, errors = job.communicate()
        verdict(said == "11\n", f"it gave {said} {errors[-200:]}")
    signal_each(cluster.workers(), signal.SIGKILL)
verdict(False, "it had not ended after 10 s")
