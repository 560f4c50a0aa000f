"""Under `ulimit -v` or `ulimit -d`, a step that fits on the workers also succeeds with the default policy."""

import os

from rig import Cluster, program, undecided, verdict

os.environ.pop("TARN_POLICY", None)  # As users have it.

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
using tarn::Index;
int main(int, char** words) try {
  const auto count = tarn::create<int>(words[1], tarn::Domain{9000, 1000});
  tarn::step([&] {
    for (int day = 0; day < 40; ++day) tarn::forall(count.domain(), [=](Index y, Index x) { count(y, x) += 1; });
  });
  std::printf("saved %d\n", +count(8999, 999));
} catch (const std::exception& error) {
  std::printf("threw: %s\n", error.what());
}
"""
)
cluster = Cluster(3, "--threads", 2, "--memory", "512M")


def run_within(flag: str, mib: int, name: str, **env: str):
    return cluster.run(
        "sh", "-c", f'ulimit {flag} {mib << 10}; exec "$0" {name}{flag}{mib}', built, env=env
    )


limits = [("-v", 400), ("-v", 500), ("-v", 600), ("-v", 700), ("-d", 300), ("-d", 400)]
fair = [
    limit
    for limit in limits
    if run_within(*limit, "control", TARN_POLICY="workers").stdout == "saved 40\n"
]
if not fair:
    undecided("no limit was enough on the workers")
ends = {f"{flag} {mib}M": run_within(flag, mib, "count") for flag, mib in fair}
wrong = {
    limit: (done.returncode, (done.stdout + done.stderr)[-30:])
    for limit, done in ends.items()
    if done.stdout != "saved 40\n"
}
verdict(
    not wrong,
    f"{len(wrong)} of {len(fair)} limits that suffice on the workers ended the step: {wrong}",
)
