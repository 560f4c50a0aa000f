"""One node of three that is out of descriptors holds up a connected program's loops for 30 s, again and again.

Promise: docs/guarantees.md, a fault of one machine "does not hold up a call for as long as the fault lasts. Tarn aims
for a delay of at most 3 seconds".
What happens: a program has read some elements. Node 0 then reaches its limit of open files. It still answers on the
connections that it has, and the kernel still queues new ones. The program's tiny loop now takes 30 s. The node is
passed over for 2 s, and then the next loop takes 30 s, for as long as the fault lasts. In the control the node is killed.
Expected: no loop takes more than a few seconds.
How often: 3 of 3 runs.
Cause (read): pings use the old control connection, so the node is never silent, while the call waits on a bulk
connection that is never accepted, for kHandshakeTime (src/net/handshake.cpp). Workers::probe_suspects
(src/caller/loops/workers.cpp) then clears the node by the control lane too.
"""

# Open bug: expected to fail.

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
