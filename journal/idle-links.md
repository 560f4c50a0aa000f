# Probing a link only when there is cause

## Problem

Every node timed its link with 512 KiB of echoes about once a second, used or not. An idle node sent 3 to 5 MB a second, and 300 of them used 4.6 cores.
On a link of 1 Mbit/s, one probe is also four seconds of traffic, behind which the report of it waited.

## Options

| option | |
|---|---|
| small probes all the time | not built. A shaper lets a burst through, so a few kilobytes show a delay but no rate |
| only time real traffic | not built. It shows that a link is quick, but a low rate may be the program's own |
| take the device's counters as the sign of use | not built. They include peers' echoes, so probes would keep each other going |
| probe after the node has carried bulk data, or when empty pings are late | chosen. An idle link that slows is found late, but harms nobody until it is used |
| send small echoes before the large | chosen. It takes a few more round trips |

## What it gains

All is in network namespaces, on four cores of an overloaded 32-core AMD EPYC machine.

Resting: in `./run bench scale network idle idle --machines 16 --racks 4 --tmpfs`, the second five seconds took 315 MB and 1.2 core-seconds before, and 1 MB and 0.5 after.
By finer counters, each of five idle nodes sent 7.8 kB a second, and used 0.64% of a core.

Verdicts, in seconds after one of five machines' links was capped under a light load, with the builds in turn:

| build | 25 Mbit/s | 1 Mbit/s |
|---|---|---|
| before | 1.7, 3.1, over 12, 2.1 | 3.2, 4.3, 11.6, 4.4 |
| resting, and small echoes first | 2.7 | 2.4 |
| also probing twice a second after 32 KiB of use, and not only after 1 MiB | 1.5, 1.9, 1.6 | 1.8, 2.2, 1.6 |

## What is left

- The aim of 0.3% of a core is just missed. A node that nobody uses now measures and reports every 2 s, which took eight idle nodes from 0.69-0.77% to 0.29-0.39%, on a very busy machine.
  The catalog's leader went from 1.2% to 0.43%. The rest is Raft's heartbeats, and the check of the node's folder.
- `network/full_link_is_judged_late` passed in one run of four. In two that failed, the longest waits were 5.1 and 4.3 s, against its 4.
- A link in light use is probed more often than before, and one in heavy use as often.
