"""`settle` answers for a step that is newer than every accepted loss, though one of its arrays is gone."""

from _nodes import accept_arrays, kill, lose_disk, settle, status, until
from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using namespace tarn;
int main(int, char** words) {
  const std::string me = words[1];
  const auto total = create<long>(me + "/total", Domain(1));
  const auto scratch = create<long>(me + "/scratch", Domain(12).distributed(Distribution::block, {1}));
  step(named(me), [&] { forall(scratch.domain(), [=](Index k) { scratch(k) = k, total(0) += k; }); });
  remove_now(me + "/scratch");
  try { std::printf("%d", settle(me)); } catch (const Error& error) { std::puts(error.what()); }
}"""
)
cluster = Cluster(3)


def lose():
    """Node 2 has been down since `kill`. The other two lose their disks."""
    lose_disk(cluster, 0, 1)
    cluster.tarn("up", "--dir", cluster.dir, "--only", 0, 1, 2, limit=8)
    if not until(
        lambda: cluster.tarn("recover", "--yes", "--accept-loss").returncode == 0
        and status(cluster)["serving"],
        60,
        1,
    ):
        undecided("the loss could not be accepted")
    accept_arrays(cluster), settle(cluster)


if (control := cluster.run(job, "before").stdout) != "1":
    undecided(f"the control: {control}")
settle(cluster), kill(cluster, 2), lose()
said = cluster.run(job, "after").stdout
verdict(said == "1", f"for a step saved after the loss, settle gives: {said}")
