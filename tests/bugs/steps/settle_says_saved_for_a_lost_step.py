"""`settle` throws for a step that is partly lost, also while the group that lost it has no majority."""

from _nodes import accept_arrays, kill, lose_disk, settle, start, status, until
from rig import Cluster, must, program, undecided, verdict

job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main(int, char** words) {
  const std::string action = words[1];
  for (int k = 0; k < 8; ++k) {
    const std::string name = "a" + std::to_string(k);
    if (action == "create") tarn::create<long>(name, tarn::Domain(384).distributed(tarn::Distribution::block_cyclic, {16}));
    if (action == "run") {
      const auto a = tarn::open<long, 1>(name);
      tarn::step(tarn::named(name), [&] { tarn::forall(a.domain(), [=](tarn::Index i) { a(i) += 1; }); });
    }
    if (action == "read") std::puts(std::ranges::count(tarn::open<long, 1>(name).get(), 1) == 384 ? "whole" : "parted");
    if (action == "settle") try {
      std::puts(tarn::settle(name) ? "saved" : "unsaved");
    } catch (const tarn::Error&) { std::puts("threw"); }
  }
}
""",
    "-O0",
)
cluster = Cluster(6)


def run(action: str, **more: str) -> list[str]:
    return must(job, action, env=cluster.env | more).split()


run("create")
settle(cluster)
kill(cluster, 5)
run("run")
lose_disk(cluster, 3, 4)
start(cluster, 3, 4, 5)
if not until(
    lambda: cluster.tarn("recover", "--yes", "--accept-loss") and status(cluster)["serving"], 50, 1
):
    undecided("the cluster did not resume")
accept_arrays(cluster)
if (control := (set(run("read")), set(run("settle")))) != ({"parted"}, {"threw"}):
    undecided(f"with all nodes up: {control}")
kill(cluster, 3, 4)
said = run("settle", TARN_WAIT="5")
verdict(set(said) == {"threw"}, f"of eight steps that are partly lost, settle said: {said}")
