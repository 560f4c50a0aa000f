# The last check before 0.5.0

It found one new bug, which is fixed. No run lost a write or gave a wrong answer, but no run of the promises' kit was clean. The machine's 32 cores
were shared, at loads of 50 to 175. The runs with real nodes under faults had five of them.

## The simulator

A seed takes 0.37 to 0.49 s of a processor, with its drills. So 200,000 seeds take about 26 core-hours, and **that run was not made.**
`simulate FIRST 100` ran in batches, with a new count after each rebuild.

| commit | first seed | seeds | result |
|---|---|---|---|
| abe0560f | 1000000 | 5,400 | all pass |
| 01d78607 | 2000000 | 1,800 | all pass |
| c2d57012 | 3000000 | 3,900 | **3002145 fails** |
| 285630cf | 4000000 | 1,400 | **4001033 fails** |
| 8a7545c0 | 5000000 and 6000000 | 2,500 | all pass, and so do those two |
| 8a7545c0 | 7000000 to 7050000, in steps of 10000 | 7,200 | all pass |

Both failures said "keys must end if, and only if, the catalog goes back". A loss was accepted in mid-split, a child was begun from its parent, and it then
moved away from that node. The repeated request began it there a second time, which passed for a rollback: every array was put in doubt, and all keys ended.
The cause came with 01d78607, and both seeds pass if its change to `Replica::be_born` is taken back. 8a7545c0 is [the fix](bugs/history-could-not-be-kept-after-growth.md).

## Data of earlier releases

All of these pass at abe0560f. No old release but 1938d077 was built.

| check | what it opens |
|---|---|
| `store_test --gtest_filter='Release*:InMidSplit*'`, 113 tests | stores of 9c78e1f and 9c2dd48; simulated disks of those, a653020 and e267bbe in mid-move, and of 1938d077 in mid-split |
| `layout_test --gtest_filter='*Release*'` | the places of a653020's blocks |
| `files/test_release.py`, 7 tests | a real cluster of e267bbe |
| the five cases that use `_release.py`, and three others about early releases | stores and backups of 1938d077, and early stores that are copied or mixed |
| a script, with the programs of 1938d077 | five nodes wrote six types of array, a tag, a copy, a removal and two backups. They were stopped in one run and killed in another. The upgraded cluster, an undelete and both restores had the same bits |

So a653020 is covered only by simulated disks and its layout, and not by a cluster of real processes.

## The promises' kit

The seven legs are `crowd`, `flurry`, `features`, `growth`, `classes`, `saves` and `splits`. They ran in turn for 60 s each. The standard pass ran in one lane
for 840 s, which gives each leg its usual time. **Three seeds of each were not run.**

| legs | commit | seed | load | faults | operations | verdict |
|---|---|---|---|---|---|---|
| the seven | abe0560f | 810001 | 93 to 177 | 174 | 51,462 | 61 hold. **D2 and D71 broke,** by three waits of 16 to 27 s |
| standard | abe0560f | 810002 | 177 to 53 | 109 | 172,370 | 58 hold. **D67 broke,** and the kit missed 3 of its 31 planted lies |
| `mixed` for 210 s, changed as below | 285630cf | 810002 | 55 to 123 | 33 | 60,427 | 51 hold. **D2 broke,** by one wait of 16.7 s |
| the seven | 285630cf | 810004 | 123 to 162 | 185 | 43,528 | 61 hold. **D2 and D71 broke,** by ten waits of 16 to 52 s |

**D67.** `mixed` killed all nodes, emptied one disk, and waited 120 s for the cluster to recover by itself. Groups now wait for `tarn recover` then, because
[an empty disk vouches for nothing](bugs/empty-disk-vouched-for-a-rollback.md). So the standard pass fails whenever it draws that fault. The leg ended without its last reading,
which some planted lies need. In the changed copy of the kit, the operator runs `tarn recover --yes` after that fault. The cluster then recovered, and all lies were caught.

**The waits.** Each call had the right result, and each spanned several faults in a row, on cores that were 1% to 9% idle.

| seed | leg | calls | what they spanned |
|---|---|---|---|
| 810001 | `growth` | a Dask graph, 27 s | five nodes that failed about 6 s apart |
| 810001 | `flurry` | a step and a loop, 17 and 16 s | over 20 small faults |
| 810002 | `mixed` | an overlapped step, 16.7 s | seven aimed faults. `step_async` returned after 11.8 s, and its caller began three more steps before it looked at the outcome |
| 810004 | `features` | a Dask graph, 24 s | five faults |
| 810004 | `growth` | two graphs, three steps and a read, 16 to 52 s | three to six rounds of faults, among 13 nodes |
| 810004 | `saves` | a graph and two appends, 16 to 26 s | three to five faults |

That fits the known issue that a step or a connected graph [starts again at each fault](bugs/late-answers-under-load.md). But the restarts were not traced, and no
run on idle cores has told their share from the load's.

## 500 faults

`fault-test faults --seed 810003`, which is what `./run bench faults` runs, passes at abe0560f. It made 541 faults in 26 minutes, at loads of 53 to 112,
and found no violation in 348,069 operations and 9,980 settlements. The longest call took 17 s.

## A new Debian 12 root

In a root from `debootstrap --variant=minbase`, `./run nightly` installed its packages, built abe0560f in about 41 core-minutes, and ran. Its first cycle has the
line that the tests expect. **`./run test` was not run there,** for lack of cores. Of 66 tests of Python, files and the manual that were begun there with `ctest`, 18 had
passed and none had failed when they were stopped.
