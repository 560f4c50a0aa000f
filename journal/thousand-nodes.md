# A thousand nodes, of which fifty are cut off

## Problem

`./run bench scale network --machines 20 --each 50 --mbit 1000 --lat 1024 --lon 2560 cut` [had not ended](starting-together.md#1000-nodes-with-040) after 400 s, where a calm run took 110 s.
A trial build counted the frames of each method in all processes, which showed more than profiles did.
All runs here were on a busy 32-core AMD EPYC machine, once each. Those of 1,000 nodes had 24 cores and kept their stores in memory (`--tmpfs`), unlike the run that didn't end. Smaller ones had six cores.

## Causes and fixes

| cause | fix | gain |
|---|---|---|
| A node that passed on another's search for a silent peer began to watch that peer, and to search too. So every node sought every lost one, for ever | Passing on a search starts no watch | Of 300 idle nodes with 15 cut off: 18,000 pings a second became 800, and 3.6 cores 2.0 |
| Each search ranked all members, with several binary searches for each | It ranks neighbours and present peers. A rank is found from the ID | not measured alone |
| A program told every node of each node that it doubted | It tells one, which tells that node's neighbours | Among 300, from 600-1,600 messages a second to 540 or fewer |
| When the judge of slow nodes was late, all nodes tried the catalog's other replicas, every 50 ms | They wait for it, and pause between reports. From 450 nodes on they report less often | Among 1,000, up to 90% of reports had been refused. Late in the last run it was 3 to 13% |
| A long call had each of its relays pinged ten times a second | Twice a second, once the relay has answered | not measured alone |
| A keep-alive took over 3 s through busy relays, so a worker was stopped and its step replayed | Nodes wait a second for each 100 nodes | not measured. It came after the last nightly run |
| Each node looked every 2 s at every file beside its folder, here 1,000 logs | Small files are looked at less often when there are hundreds | The kernel's time in those threads went from 10% of all to 7% |
| A node that missed a probe was sent the whole map | It gets one only when it has answered with an older one | not measured |

With the first three and the slower reports, the run was stopped after 160 s, during a replay. With all but the wait for keep-alives, it was right after 190 s.
Eleven of its tries still failed, and only one of them for a node that was cut off: eight for busy nodes that seemed silent, one for a closed connection, and one for a late keep-alive.

`fault-test faults --nodes 1000 --scale 8 --seconds 120 --memory 256M` passed on eca9a300, with 25 faults and no violation in 3,896 operations. The longest took 13.6 s.

## Wrong guesses

- The traffic just after a start is the link meters' first echoes, and not maps. It ends within five seconds.
- Rebuilding is affordable. With `--repair-after 20 lose`, an empty cluster made its 300 moves in 21 s.

## Idle nodes

A thousand in namespaces used 0.42% of a core each, and sent 5.6 kB a second. Among 400 on loopback, a node used 0.26% and woke 47 times a second, against 0.23% and 53 times in 0.3.0.

## What is left

- Each new version of the map goes whole to every node, which is 155 MB among 1,000. That rebuild sent about eleven.
- In the run of 190 s, no rebuild began although `--repair-after` was 60. A new leader of the catalog counts absences from zero, so elections under load may be why. That was not checked.
- Workers make their own grid from the nodes of a launch. With any node absent it differs from the nodes' grid, and many bundles are relayed again.
