"""A stencil on an array that is far too large is not refused: its workers are killed while they plan it.

Promise: a loop whose writes are far too large gets "an error with the space needed and the space free", and past a limit "the operation throws at once"
(docs/program/errors.md). "--memory covers a node and all its workers" (docs/internals/memory.md).

What happens: the stencil fails with "its workers keep ending: the worker ... was killed for using more than 256 MiB of memory". The operator's workers reach 1.6 GiB each, six times over, in about 30 s.
It shows in every run. The control, a forall that fills the same array, is refused properly.

Expected: an error that says that it writes too much, for the disks or in blocks.

Cause: Sweeps::Sweeps (src/worker/launch/sweeps.cpp) lists every block, tile and halo of the worker (stencil_form::regions_of) before anything is checked, and on the event loop.
"""

# Open bug: expected to fail.

from rig import SCRATCH, TARN, Cluster, must, program, undecided, verdict

job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Edge, tarn::Index;
int main(int control, char**) try {
  tarn::remove("plate");
  const auto plate = tarn::create<double>("plate", tarn::Domain{3'000'000, 3'000'000});
  const auto noise = [](Index y, Index x) { return tarn::Random(1, y, x).uniform(); };
  if (control > 1) {
    tarn::forall(plate.domain(), [=](Index y, Index x) { plate(y, x) = noise(y, x); });
  } else {
    tarn::stencil(plate, tarn::Stencil<2>(1, {Edge::clamp, Edge::wrap}, 1), [=](auto u) {
      const auto [y, x] = u.index();
      return u(0, 1) + noise(y, x);
    });
  }
} catch (const tarn::Error& error) {
  std::puts(error.what());
}
"""
)
cluster = Cluster(3, "--threads", 1, "--memory", "256M", "--disk", "200M")
must(TARN, "user", "key", "ann", "--to", SCRATCH / "ann", env=cluster.env)


def refusal(*words: str) -> tuple[bool, str]:
    done = cluster.run(
        job, *words, env={"TARN_CLUSTER": str(SCRATCH / "ann/cluster.toml")}, limit=55
    )
    return (
        "keep ending" not in done.stdout and ("disk" in done.stdout or "blocks" in done.stdout),
        done.stdout or done.stderr,
    )


is_refused, said = refusal("control")
if not is_refused:
    undecided(f"the control: {said}")
verdict(*refusal())
