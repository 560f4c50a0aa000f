"""A step that only increments throws Conflict if it does so through `tarn::on`, and Tarn chooses to ship the calls.

Promise: docs/program/steps.md, "Assignments and increments alone don't conflict"; docs/guarantees.md, "Shipping or fetching never
changes the output". docs/reference/steps.md#conflicts does not list this case.
What happens: a step bins points with `tarn::on(count(i), [=] { count(i) += 1; })`, and reads nothing. Another program increments one
element meanwhile. With the default policy the step throws "another program changed data that the step had read". The same increments
without `on` are saved.
Expected: the step is saved, and both programs' increments count.
How often: 3 of 3 runs.
Cause (read, and the trigger predicted from it): the block that a call names counts as read as soon as it is brought to hand for that
call, in Sweeper::run (src/worker/execute/sweeper.cpp), and likewise in Reads::copy from Calls::choose and ServedCalls::run.
"""

# Open bug: expected to fail.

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

cluster = Cluster()


def outcome(mode: str, name: str, **env: str) -> str:
    done = cluster.run("./program", mode, name, env=env)
    if done.returncode:
        undecided(f"{name} exited {done.returncode}: {done.stderr[-300:]}")
    return done.stdout.strip()


if (control := outcome("plain", "control")) != "total 100001":
    undecided(f"the control said: {control}")
fetched, usual = outcome("on", "fetched", TARN_POLICY="fetch"), outcome("on", "usual")
verdict(
    usual == fetched == control,
    f"a step of increments through `on` gave '{usual}', and with TARN_POLICY=fetch '{fetched}'",
)
