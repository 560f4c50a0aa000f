"""A step that reads back an element that it has just assigned doesn't conflict over that block, under any policy."""

import os

from rig import Cluster, program, undecided, verdict

os.environ.pop("TARN_POLICY", None)  # As users have it.

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cstdio>
#include <thread>
int main(int, char** words) try {
  const auto counts = tarn::create<long>(words[1], tarn::Domain{100});
  tarn::step([&] {
    for (int day = 0; day < 300; ++day) tarn::forall(counts.domain(), [=](tarn::Index k) { counts(k) += 1; });
    counts(0) = 5;
    if (words[1][0] == 'r') counts(0) *= 2;
    std::thread([=] { counts(1) += 1; }).join();
  });
  std::printf("saved %ld\n", +counts(1));
} catch (const tarn::Conflict&) {
  std::puts("conflict");
}
"""
)
cluster = Cluster(3, "--threads", 2, "--memory", "256M")


def outputs(kind: str) -> dict[str, str]:
    policies = {
        "none": {},
        "program": {"TARN_POLICY": "program"},
        "workers": {"TARN_POLICY": "workers"},
    }
    return {
        name: cluster.run(built, kind + name, env=env).stdout.strip()
        for name, env in policies.items()
    }


if set(outputs("blind").values()) != {"saved 301"}:
    undecided("the control failed")
seen = outputs("read")
verdict(set(seen.values()) == {"saved 301"}, f"by policy: {seen}")
