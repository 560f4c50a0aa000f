"""A serial loop that seeds its generator from the clock saves the values that its step saw, also if a node is killed."""

import signal

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <chrono>
#include <cstdio>
#include <numeric>
#include <random>
long added;
long draw() {
  static std::mt19937 engine(std::chrono::system_clock::now().time_since_epoch().count());
  return engine() % 1000;
}
int main(int, char** words) try {
  const auto a = tarn::create<long>(words[1], tarn::Domain(1000).distributed(tarn::Distribution::block, {10}));
  tarn::step([&] {
    tarn::forall(a.domain(), [=](tarn::Index k) { const long noise = draw(); a(k) = noise, added += noise; });
    a(0) -= added;  // So the field sums to 0, whatever was drawn.
    std::puts("drawn"), std::fflush(stdout);
    if (std::getchar() == 'c') tarn::create<long>("log", tarn::Domain(1))(0) = a(1);
  });
  const auto saved = a.get();
  std::printf("%ld", std::accumulate(saved.begin(), saved.end(), 0L));
} catch (const tarn::Error&) {
  std::printf("error");
}
"""
built, cluster = program(SOURCE), Cluster(3)


def total(name: str, victim: int | None) -> str:
    job = cluster.start(built, name)
    job.stdout.readline()
    if victim is not None:
        cluster.signal(victim, signal.SIGKILL)
    return job.communicate("c" if name == "creates" else "\n", timeout=120)[0]


if (control := total("control", None)) != "0":
    undecided(f"the control gave {control}")
said = total("creates", None), total("struck", 1)
verdict(
    set(said) == {"0"},
    f"a field that must sum to 0 sums to {said[0]} if the step creates an array, and to {said[1]} if a node is killed",
)
