# Runs of the fault test before 0.4.0

A model that wrote none of the product made these runs, with **no wrong answer and no lost write**. One loop, which makes many scattered
reads in each iteration, is very slow in little memory: under constant faults it failed, or outlasted the run. The
[journal](fault-tests.md#a-sixth-check-of-loans-shipped-reductions-and-readers) has the details, and what earlier checks found.

Unless stated, the runs had 4 cores of a busy virtual machine, and kept their data in memory. Beside the fault test's callers ran *extra programs*, which are not
in the repository. They compare 18 kinds of loop with a serial computation, and check the order of rival writers and readers.

| run | commit | faults | operations | result |
|---|---|---|---|---|
| three runs on 4 and 5 nodes | 1a1a1e5 | 444 | 40,925 | no violation |
| 4 nodes with `--memory 64M` | 1a1a1e5 | 204 | 65,243 | that loop had not ended 180 s after the last fault |
| the same on an idle machine of 8 cores and its disk | 1a1a1e5 | 145 | 75,517 | no violation. That loop ended about 95 s after the last fault |
| 5 nodes | dda6e65 | 139 | 22,908 | no violation |
| 4 nodes with `--memory 16M`, and with `64M` | dda6e65 | 297 | 89,910 | that loop failed as its workers kept ending, and didn't end |
| extra programs alone, as an owner and a reader, on file systems that really fill | dda6e65 | 20 | 4,280 | no violation |

The next are from five virtual machines of 4 cores and 8 nodes each, at 1a1a1e5, with TLS, over a tunnelled network, and with `repair_after_s = 25`. Their
power cuts drop unsynced writes. Both sets of callers made 200,172 operations, with **no violation** and no error from a fault but `Conflict`.

| trial | result |
|---|---|
| one machine at a time is cut off in one of three ways, is paused, has a slow link, or loses power, once with a full disk: seven times | the longest wait of an element operation is 4.7 s, with the cores nearly all busy |
| all lose power, for 4 s and for 3 s | the cluster resumes by itself with every acknowledged write |
| the callers reach only one machine, which is cut off for 12 s | the extra programs get no answer meanwhile |
| one stays down for 65 s | its 48 replicas are rebuilt, and moved back when it returns. No group has two on one machine in any of 97 statuses |

The product's authors made these. The [simulator's runs](simulator.md#the-longest-run) and those with
[slow machines](slow-machines.md#a-second-round) are on their own pages.

| run | commit | result |
|---|---|---|
| `./run bench failover --nodes 8 --threads 2 --rounds 2`, three times, in turn with release 0.2.0, on 32 idle cores | 5217bbac | the longest wait of any write is 0.70 to 0.84 s if a node is killed, 0.71 to 0.83 s if it is cut off, and 0.06 to 0.12 s with no fault. For 0.2.0 they are 0.69 to 0.86, 0.70 to 0.82 and 0.05 to 0.09 s. No violation in 159,906 operations |
| `./run bench faults`, on 4 cores of a busy machine | ba3ca6e3 | no violation in 79,014 operations |
| `fault-test faults --nodes 1000 --scale 8 --seconds 120 --memory 256M`, on 32 shared cores | 094edae4 | the nodes take 107 s to start. The run was stopped after 7 minutes, in its last reading, so it has no verdict. Its record has no violation in 4,415 operations |
| `./run bench lasting-faults --rounds 1 --seconds 5`, on 8 nodes of 2 threads and 16 idle cores, as far as its first four faults | c016424 | the longest wait of any call is 2.0 s if a node is cut from its peers, 1.9 s if a link is cut, 1.6 s if one way, and 1.2 s if workers are paused |
| `./run bench nightly-kill`, two rounds | 26dc9f7 | the same lines, 0.27 and 1.14 s later than with no fault. One cycle and 2 s is 2.57 and 2.35 s |
| five network namespaces of one busy machine, with 8 nodes each and `repair_after_s = 20`. Each is cut off for 8 s and one for 60 s; two are killed, for 8 and 75 s | 803b602 | no violation in 148,360 operations, and no error but `Conflict`. 48 replicas were rebuilt elsewhere and moved back. No group had two on one machine in any of over 150 statuses |

Earlier checks made these, which have not been repeated.

| run | commit | result |
|---|---|---|
| `fault-test faults --nodes 1000 --scale 8 --seconds 60 --memory 256M` | 24bc585 | no violation in 8,437 operations. There was time for only four faults: all nodes killed, a disk rolled back, the first 16 nodes cut off from their peers, and a node added |
