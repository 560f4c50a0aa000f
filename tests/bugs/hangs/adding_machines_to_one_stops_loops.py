"""After `tarn add --host` on a cluster of one machine, loops run before any new node has started."""

import time

from _shared_cluster import free_ports
from rig import Cluster, program, undecided, verdict

job = program(
    r"""
#include <unistd.h>
#include <iostream>
#include <tarn/tarn.hpp>
int main(int, char** words) {
  const auto a = tarn::create<long>(words[1], tarn::Domain(120).distributed(tarn::Distribution::block, {10}));
  tarn::forall(a.domain(), [=](tarn::Index k) { usleep(100000), a(k) = k; });
  std::cout << tarn::reduce(a.domain(), tarn::sum, [=](tarn::Index k) { return +a(k); });
}
""",
    "-O1",
)
cluster = Cluster(3)
began = time.time()
if cluster.run(job, "control", limit=25).stdout != "7140":
    undecided("the loop doesn't work before the add")
usual = time.time() - began
added = cluster.tarn(
    "add", "--port", free_ports(1), "--host", "127.0.0.2", "127.0.0.3", "127.0.0.4"
)
if added.returncode:
    undecided(added.stderr)
for _ in range(25):  # The nodes take some seconds to miss the new ones.
    time.sleep(1)
    if cluster.tarn("status").stdout.count("It is cut off") == 3:
        break
time.sleep(2)
for name in "abc":
    if (done := cluster.run(job, name, limit=40)).stdout != "7140":
        break
status = cluster.tarn("status").stdout
print(status)
verdict(
    done.stdout == "7140",
    f"a program of {usual:.0f} s exited {done.returncode} after the add: {done.stdout or done.stderr[-200:]}; status calls {status.count('It is cut off')} of the 3 old nodes cut off",
)
