"""A step that only increments, through `tarn::on`, doesn't conflict under any policy."""

from rig import Cluster, program, undecided, verdict

program(
    r"""
#include <cstdio>
#include <cstdlib>
#include <tarn/tarn.hpp>
using tarn::Index;
constexpr Index kBins = 1 << 22, kPoints = 100000;

int main(int, char** words) try {
  const std::string mode = words[1], name = words[2];
  if (mode == "rival") return tarn::open<int, 1>(name)(5) += 1, 0;

  const auto count = tarn::create<int>(name, tarn::Domain(kBins));
  const bool uses_on = mode == "on";
  tarn::step([&] {
    tarn::forall(tarn::Domain(kPoints), [=](Index k) {
      const Index i = k * 1000003 % kBins;
      uses_on ? tarn::on(count(i), [=] { count(i) += 1; }) : count(i) += 1;
    });
    if (std::system((std::string(words[0]) + " rival " + name).c_str()) != 0) std::exit(2);
  });
  std::printf("total %ld\n", tarn::reduce(count.domain(), tarn::sum, [=](Index i) { return count(i); }));
} catch (const tarn::Conflict& conflict) {
  std::printf("Conflict: %.70s\n", conflict.what());
}
"""
)

cluster = Cluster(3, "--threads", 3, "--memory", "256M")


def outcome(mode: str, name: str, **env: str) -> str:
    done = cluster.run("./program", mode, name, env=env)
    if done.returncode:
        undecided(f"{name} exited {done.returncode}: {done.stderr[-300:]}")
    return done.stdout.strip()


if (control := outcome("plain", "control")) != "total 100001":
    undecided(f"the control said: {control}")
seen = {
    policy: outcome("on", policy, TARN_POLICY=policy)
    for policy in ("adaptive", "ship", "fetch", "random")
}
verdict(set(seen.values()) == {control}, f"a step of increments through `on` gave {seen}")
