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

## The promises' kit before 0.4.0

A model that wrote none of the product ran the kit, with [the patch](fault-tests.md#rolling-disks-back-in-place-in-the-promises-kit), on eight cores of its own.
No run lost a write or gave a wrong answer, and each that finished caught all its planted lies. Promises that are not counted were not exercised.

| legs | commit | seed | faults | operations | verdict |
|---|---|---|---|---|---|
| standard | 29dec3bc | 644838 | 111 | 189,103 | all 57 hold |
| standard | eed3e004 | 260238 | 112 | 186,810 | all 56 hold |
| standard | 3617b5a8 | 923960 | 118 | 177,052 | all 56 hold |
| standard | 4cc894eb | 894792 | 108 | 199,600 | **D2 broke:** [saves waited up to 45 s](bugs/saves-wait-after-a-slow-link.md) |
| `crowd` beside `flurry`, for 240 s | eed3e004 | 350758 | 510 | 51,950 | all 40 hold |
| the same | eed3e004 | 20650 | 499 | 50,443 | all 40 hold |
| the same | 3617b5a8 | 121158 | 503 | 50,537 | all 40 hold |
| `small` and `crowd`, with full disks among short faults | 3617b5a8 | 233602 | 66 | 92,051 | **D1 and D69 broke:** one full disk failed a step, which wrote nothing. 2153e018 is the fix, and this leg has not run on it |
| three nodes of 16M, with `one_full` and `killed` | 3617b5a8 | 591037 | 66 | 87,064 | all 37 hold |
| eight callers that transfer, with pauses and cuts of callers | 3617b5a8 | 102221 | 59 | 28,269 | all 20 hold |
| `links`, with `NODES=4 RATE=0.3 FAULTS=slow_judge,cut_replies` | 4cc894eb | 712105 | 8 | 46,506 | all 44 hold |
| the same | 3617b5a8 | 160820 | 6 | 38,760 | **D2 and D72 broke:** [saves waited up to 17 s](bugs/saves-wait-after-a-slow-link.md) |

The last two shared their cores with CI. Two more runs, of seeds 444775 and 47366, were stopped in their first minute to free the cores.
In `crowd`, a long loop took up to 199 s, which the kit allows in so little memory. SIGHUP was not ignored in any run, and no node died of it.

The kit has none of the newer features, so a script tried those together, in nine runs on eed3e004 and 4cc894eb. Nodes and workers were killed or paused 215 times, and three
nodes became ten in each run. Three jobs in different classes ran named steps of repeated loops, every other one deferred. Their states, and those of 134 tags, 134 undeleted copies
and 53 restored backups, had the bits of a serial model. The jobs resumed rightly on each restore. In four runs, 35 rounds of Dask graphs had the bits of a calm round.
In five, rivals extended an array while their commits met conflicts, and it held just the acknowledged rows. A job begun on 0.3.0 also resumed after an upgrade, growth and two generations of backups.
