"""A node that is out of descriptors holds up no loop for long."""

import resource
import signal

from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <chrono>
#include <cstdio>
#include <thread>
#include <tarn/tarn.hpp>
double now() { return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(); }
int main(int, char** words) {
  const auto line = tarn::Domain{tarn::Index{64}}.distributed(tarn::Distribution::block_cyclic, {1});
  const auto a = tarn::create<int>("a", line);
  for (tarn::Index k = 0; k < 64; ++k) a(k) = a(k) + 1;
  std::puts("connected"), std::fflush(stdout), std::getchar();
  for (const double end = now() + std::atof(words[1]); now() < end; std::this_thread::sleep_for(std::chrono::milliseconds(500))) {
    const double began = now();
    tarn::forall(line, [=](tarn::Index k) { a(k) += 1; });
    std::printf("%.1f ", now() - began), std::fflush(stdout);
  }
}
"""
)


def times(fault, seconds: int) -> list[float]:
    cluster = Cluster(3)
    child = cluster.start(job, seconds)
    child.stdout.readline()
    fault(cluster)
    out, errors = child.communicate("\n", timeout=200)
    cluster.down()
    if child.returncode:
        verdict(False, f"after loops of {out} s: {errors[-200:]}")
    return [float(word) for word in out.split()]


if max(control := times(lambda cluster: cluster.signal(0, signal.SIGKILL), 5)) > 10:
    undecided(f"the control took {control}")
taken = times(lambda cluster: resource.prlimit(cluster.pid(0), resource.RLIMIT_NOFILE, (8, 8)), 40)
verdict(max(taken) <= 10, f"the loops took {taken} s")
