"""After an accepted loss, a job that is run again neither skips a named step whose writes went back, nor repeats one whose writes stayed."""

from collections import Counter

from _nodes import accept_arrays, kill, lose_disk, start, status, until
from rig import TARN, Cluster, must, program, undecided, verdict

job = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main(int, char** words) {
  for (int k = 0; k < 24; ++k) {
    const std::string name = words[1] + std::to_string(k);
    if (words[2] != nullptr) {
      tarn::create<long>(name, tarn::Domain(384).distributed(tarn::Distribution::block_cyclic, {16}));
      continue;
    }
    const auto a = tarn::open<long, 1>(name);
    try {
      const bool ran = tarn::step(tarn::named(name), [&] { tarn::forall(a.domain(), [=](tarn::Index i) { a(i) += 1; }); });
      const std::vector<long> now = a.get();
      std::printf("%s%s\n", ran ? "ran" : "skipped", std::ranges::count(now, 1) == 384 ? "" : "-wrongly");
    } catch (const tarn::Error& error) {
      std::puts(std::string(error.what()).find("a loss was accepted") != std::string::npos ? "refused" : error.what());
    }
  }
}
"""
)
cluster = Cluster(6)


def run(*words):
    return dict(Counter(must(job, *words, env=cluster.env).splitlines()))


run("early", "create"), run("late", "create"), run("early")
# After this, node 2 has saved all that.
cluster.down()
cluster.up()
kill(cluster, 2)
run("late")
lose_disk(cluster, 0, 1)
start(cluster, 0, 1, 2)
if not until(
    lambda: cluster.tarn("recover", "--yes", "--accept-loss") and status(cluster)["serving"],
    90,
    1,
):
    undecided("the cluster did not resume")
accept_arrays(cluster)
must(TARN, "job", "accept", "--prefix", "early", env=cluster.env)
early, late = run("early"), run("late")
must(TARN, "backup", "backups", env=cluster.env)
cluster = Cluster(3)
must(TARN, "restore", "backups", env=cluster.env)
restored = run("early"), run("late")
verdict(
    (early, late) == restored == ({"skipped": 24}, {"refused": 24}),
    f"the steps from before the lost writes: {early}. The others: {late}. After a restore: {restored}",
)
