"""A stencil on an array that is far too large is refused, and no worker is killed."""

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
