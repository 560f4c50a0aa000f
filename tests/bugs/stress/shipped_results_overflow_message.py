"""Calls of `on` that each return 40 MB give the same values under every policy."""

from rig import Cluster, program, undecided, verdict

calls = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Domain, tarn::Index;

int main() try {
  constexpr Index kSize = 4'000'000, kCalls = 48, kBytes = 40'000'000;
  tarn::remove("seed");
  tarn::remove("last");
  const auto seed = tarn::create<std::int32_t>("seed", Domain{kSize});
  const auto last = tarn::create<std::int32_t>("last", Domain{kCalls});
  seed(0) = 3;
  seed(kSize - 1) = 3;
  for (const Index place : {Index{0}, kSize - 1}) {  // At least one is on another node than the loop.
    tarn::forall(last.domain(), [=](Index k) {
      const auto picture = tarn::on(seed(place), [=] { return std::vector<char>(kBytes, char(seed(place) + k)); });
      last(k) = picture.back();
    });
  }
  std::puts(last(0) == 3 && last(kCalls - 1) == kCalls + 2 ? "the right values" : "wrong values");
} catch (const tarn::Error& error) {
  std::puts(error.what());
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "8G")
said = {
    policy: cluster.run(calls, env={"TARN_POLICY": policy}, limit=50).stdout.strip()
    for policy in ("fetch", "adaptive", "ship")
}
if said["fetch"] != "the right values":
    undecided(f"the control: {said['fetch']}")
verdict(
    len(set(said.values())) == 1, "; ".join(f"{policy}: {words}" for policy, words in said.items())
)
