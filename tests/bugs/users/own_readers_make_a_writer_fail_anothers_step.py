"""A user whose own readers fill the disks takes no snapshot from one who keeps little."""

import time

from _nodes import prepare
from rig import SCRATCH, TARN, Cluster, must, program, undecided, verdict

job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main(int, char** words) try {
  const auto a = tarn::open<long, 1>(words[1]);
  const long round = std::atol(words[2]);
  if (round != 0) return tarn::forall(a.domain(), [=](tarn::Index k) { a(k) = tarn::Random(round, k)(); }), 0;
  tarn::step([&] {
    std::printf("%ld\n", +a(0)), std::fflush(stdout), std::getchar();
    std::printf("sum %ld\n", tarn::reduce(a.domain(), tarn::sum, [=](tarn::Index k) { return +a(k); }));
  });
} catch (const tarn::Error& error) { return std::puts(error.what()), 1; }
"""
)


def outcome(rounds: int) -> tuple[str, int]:
    cluster, users = Cluster(3, "--threads", 1, "--memory", "128M", "--disk", "100M"), {}
    for name, mib in ("ann", 16), ("bob", 2):
        must(TARN, "user", "key", name, "--to", SCRATCH / f"{name}{rounds}", env=cluster.env)
        must(TARN, "user", "quota", name, "20M", env=cluster.env)
        users[name] = {"TARN_CLUSTER": f"{SCRATCH}/{name}{rounds}/cluster.toml"}
        prepare(cluster, f"save('{name}', {mib})", env=users[name])

    def reader(name: str):
        child = cluster.start(job, name, 0, env=users[name])
        child.stdout.readline()
        time.sleep(1.1)
        return child

    for k in range(1, rounds + 1):
        reader("ann")
        if k == rounds:
            bobs = reader("bob")
            must(job, "bob", 1, env=users["bob"])
        code = cluster.run(job, "ann", k, env=users["ann"]).returncode
    time.sleep(5)
    said = bobs.communicate("\n", timeout=60)[0]
    cluster.down()
    return said, code


said, code = outcome(6)
if not (control := outcome(4))[0].startswith("sum"):
    undecided(f"the control gave {control}")
verdict(said.startswith("sum"), f"ann's last write exited with {code}, and bob's step said: {said}")
