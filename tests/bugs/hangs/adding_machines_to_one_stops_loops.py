"""After `tarn add --host` on a cluster of one machine, loops of a few seconds hang and then fail, until a new node is started.

Promise: docs/guarantees.md, "Nodes can be added, removed, replaced and restarted in turn with no error to any program", and "a lost
machine does not hold up a call for as long as the fault lasts". docs/operate/growing.md, "From one machine to several", has
the operator run `tarn add --host a01 a02 a03`, and only "then start a node on each". docs/operate/monitoring.md, a node
is `cut off` if it "reaches no other node".
What happens: the three old nodes reach each other and hold every replica, and all groups serve. But while the operator sets
up the new machines, each calls itself cut off, and programs keep giving up its workers. A loop of 4 s throws NoMajority after
62 s: "gave up after 189 tries: node 1 has fallen silent". It ends as usual once one new node runs.
If the hosts were a mistake, that is for good: `tarn drain` can't take the last two away again, as that would pass
through a cluster of two machines.
Expected: the loop ends in about its usual time, with the right sum.
How often: in 12 of 14 clusters. In the other two, the loop took 6 s.
Cause (read, and shown by `tarn status`): Reachability::is_cut_off in src/net/reachability.cpp ignores peers on the node's own
machine, and counts members that have never run and hold nothing as lost. The supervisor (src/node/supervisor.cpp) then
answers every KeepWorker with "no".
"""

# Open bug: expected to fail.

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
