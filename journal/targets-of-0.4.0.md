# The targets of release 0.4.0

This table has every numeric target that was set for 0.4.0. [Its figures](figures-of-0.4.0.md)
give the commands, hardware and ranges. "Not measured" means not with the final code on an idle machine. An earlier figure is then given where there is one, and those are mostly from a busy machine.

The last fixes were made while these runs went on. The nightly run and the kernels are of fad271d7, and separate machines of eed3e004. Users, blocks, backups and most programs are of 3617b5a8.
Four times memory, the slow machine, nine nodes' backups and the comparison with the baseline are of 472e7a80. Sixteen times memory, growth, the grid and five programs are of bc99281c.
The wrapped `forall` kernel and the stencils of `shallow_water` are of 6ba28f31.

| Subject | Target | Figure | Verdict, limit and what was tried |
|---|---|---|---|
| **The nightly run on one machine** | | | |
| Medium, speed over 0.3.0 and over MPI | 1.5 each | 1.09; 1.12 | Missed. The processors are the limit, and no one part dominates: [the budget](nightly-budget.md) |
| Large, speed over MPI | 2 | 3.1 | Met, on a disk of 1.1 to 1.7 GB/s that holds MPI back |
| Three nodes of ten threads, time over 30 of one | 1.1 | 0.94 | Met |
| Uniform gather, million a second a core | 20 | 10 | Missed. A hand-written local loop reaches only 22: [staged bodies](staged-bodies.md) |
| Kernels slower than with 0.3.0 | none | `forall-fixed` runs at 86, against 119 | Missed. Its ten timed launches include its one inspection: [streams](streams.md#two-programs-that-are-slower-than-with-030) |
| **Separate machines** | | | |
| Speed over MPI on 8 and on 32 | 3 | 2.9; 3.7 | Just missed on 8, where links limit half of each cycle, and met on 32. Disks wrote 0.2 to 0.6 GB/s: [the runs](separate-machines.md) |
| Links busy, where they are the limit | 85% | not measured | [Saves' own connections](saves-lane.md) |
| Weak scaling at 32 | 85% | 57% | Missed. Loops wait for the slowest machine, and setting one aside replays a step: [what was tried](waiting-for-slow-machines.md) |
| Weak scaling at 128 and 400 | 80%; 70% | not measured | These were to follow success at 32 |
| 300 nodes serve, on six cores | 10 s | not measured | [Earlier](figures-before-0.4.0.md#in-network-namespaces) 6.4 to 9.4 s |
| An idle node's traffic and share of a core | 20 kB/s; 0.3% | not measured; 0.4% among three nodes | The share is missed, for Raft's heartbeats. Earlier 7.8 kB/s: [idle links](idle-links.md) |
| A slow link is judged | 2 s | not measured | [Earlier](idle-links.md) 1.5 to 2.2 s |
| A launch and a step's renewals at 400 nodes | 1.5 MB; 0.3 MB/s | not measured | [Estimated](lean-launches.md) at 2.5 MB for a first launch, 1.2 for later ones, and 0.34 MB/s |
| One slow machine of 16, time over calm | 1.25 | 0.98 with half a core; 1.27 when it is stopped | Met for the core, and just missed for a stopped node, whose limit was not looked for. Slow disks and links were not timed: [sharing out work](lost-machines.md) |
| The cost model's points within 10% of the best | 33 of 36 | 35 | Met at 2.5 Gbit/s. At 250 Mbit/s only nine points were run |
| **Beyond memory** | | | |
| Four times memory, time over in memory | 1.5 | 1.77 | Missed. Each pass decodes each block, and hands it from the node to its worker: [writing once](write-once.md), [deferred steps](deferred-steps.md) |
| Its fields read and written in a cycle, and the disks' peak | 2; 2; 3.2 | 1.58; 1.98; 3.05 | Met |
| Sixteen times memory, time over in memory | 2.5 | 2.36 | Met in one run, in which the run in memory was slow. At the rate of the smaller runs in memory, it would be 2.75 |
| Thin parcels, time and bytes over well-filled ones | 1.3; 1.4 | not measured | [Earlier](figures-before-0.4.0.md#thin-parcels) 1.1 to 1.5 in time: [thin parcels](thin-parcels.md) |
| With 225,000 blocks a node, a stall and a restart | 0.2 s; 10 s | 0.196 s; 3.0 s | Met, the first barely |
| Steps that a kill replays | 1 | not measured | [Writing each block once](write-once.md) |
| Four cycles on 30 TB and on 120 TB, by estimate | 15; 90 minutes | 9 to 21; 46 to 100 | Not shown. The range depends on how far cores, disk and link overlap, and leaves out the loss in weak scaling |
| **Growth and loss** | | | |
| A write's stall in a split | 0.1 s | 0.044 s | Met |
| Grown from 3 nodes to 48, time over founded so | 1.15 | 3.4 | Missed by far, with 48 nodes on 32 cores. The busiest node used 1.65 times the mean processor time, against 1.12. The cause is not known: [splits](splits.md#what-growing-costs) |
| One of 12 lost, time over calm | 1.15 | 1.22 | Missed, in runs of about a second. Processor time stayed even, and the limit was not looked for: [sharing out work](lost-machines.md) |
| One of 48 or more lost | 1.1 | not measured | [Counted](lost-machines.md) as 1.03 to 1.07, and up to 1.69 in some grown clusters |
| Pairs of 400 machines that stop a group | 3% | 1.0 to 1.6%, [counted](lost-machines.md) | Met |
| Unlike disks fill | 85% | not measured | A test covers it: [placing replicas](replica-placement.md) |
| A rebuild's rate over the disk's, and its cost to the nightly run | 50%; 25% | 16%, or 326 MiB/s; 43% | Missed. Six nodes shared one disk, and the idle rebuild lasted only 1.8 s: [moves](splits.md#moves) |
| A rack's rebuild, by estimate | 20 minutes | not measured | [Moves](splits.md#moves) |
| Restarting all nodes, cost to a running job | 25% | 88% | Missed, with a restart every 1.7 s beside runs of a second: [handovers](handovers.md) |
| 1,000 idle nodes, cost over 0.3.0 | 1 | not measured | Probably missed: [1.14 among 400](thousand-nodes.md#idle-nodes), in one pair of runs |
| On 1,000 nodes, the nightly run with a namespace cut off, and two minutes of the fault test | right | right in 190 s; no violation | Met in [one run each](thousand-nodes.md), on a busy machine |
| A tiny saved loop on one node and on 16, time over 0.3.0 | 1 | 1.10; 0.94 | Level, within the runs' spread. That cluster had not split |
| **Many users** | | | |
| Reserved beside 19 runs, time over alone | 1.25 | 1.11 | Met by the median. The worst of three was 1.78 |
| The same with memory short | 1.5 | 1.32 | Met by the median. The worst was 1.59 |
| Beside 19 and 100 idle programs | 1.05 | 1.01; 1.01 | Met by the medians, though runs spread by far more. The first is of nine runs with folders in memory. Three runs on a disk gave 1.06 |
| 500 idle programs, share of a core | 1% | 0.9% | Met |
| 20 programs in short memory, together over in turn | 1.3 | 1.26 | Met |
| 200 clients beside 20 programs: p99 of a read, a write and a small loop | 25; 25; 100 ms | 7; 12; 84 ms | Met in each of three runs, but missed by far while all 20 programs start: [classes](classes.md#the-nodes-own-rounds) |
| The longest call when a node is killed | 2 s | 1.4 s | Met |
| A night of faults, time over alone | 2 | 4.5, on four cores of a busy machine | Missed, with right lines: [where the time goes](classes.md#the-night) |
| **Ordinary loops, as speed on eight cores over plain C++ on one** | | | |
| `shallow_water`, as `forall` and as stencils | 3.5 | 2.2, but 0.9 in a second run; 0.73 | Missed. Saves and the first launches remain, and stencils are not streamed: [streams](streams.md) |
| `mesh_tracer`; `flood_front` | 2.5; 0.5 | 1.3; 0.13 | Missed. Each dependent read waits for another node: [the exchange](exchange.md) |
| `row_digests`; `observations`; `climatology` | 2.5 | 1.6; 1.6; 0.8 | Missed. Their limits are saves, results that cross between nodes, and files: [ordinary programs](ordinary-programs.md) |
| `cg` | 0.7 | 0.27 | Missed. It waits for 490 reductions, and its main loop is not vectorised: [streams](streams.md#what-is-left) |
| `regrid` | 0.5 | 0.07 | Missed. Its weights lie on other nodes than their rows: [ordinary programs](ordinary-programs.md) |
| `work_list`; `sparse_edits` | 0.06 | 0.02; 0.02 | Missed. They make 1,200 and 500 launches: [the floors](small-operations.md#the-floors) |
| A program of long chains of reads | 6 | not measured | [Long chains](exchange.md#long-chains) |
| **Other targets for loops** | | | |
| Programs slower than with 0.3.0 | none | `few_players`, by 15% | Missed, and the cause is not known. In three runs nine were 13 to 48% slower. Five of those were run eight times more, and four were then level |
| An element's own `+=`, time over an assignment | 1.3 | not measured | |
| A tiny launch | 200 µs | 370 µs on one node | Missed. Sockets and waking threads are the limit: [lean launches](lean-launches.md#a-tiny-launch) |
| Compiling, time over 0.3.0 | 1.5 | 1.2 | Met, for the two programs of `./run bench kernels compile`. [Others take longer](plans.md#compiling) |
| **Python** | | | |
| 25 jobs, speed over Dask in a fresh program; the worst job | 1.5; 0.5 | 0.45; 0.22 | Missed, in [one run on four busy cores](python-graphs.md#against-dask-with-a-benchmark). Starting Python on the nodes takes 2 s |
| The same in a running program | 2.5 | 1.8 | Missed, in that run |
| Jobs and idioms that agree with Dask; the caller's memory | 25; 31; 500 MiB | not measured | [Earlier](python-graphs.md#figures) all, in 312 MiB |
| Three jobs at four times memory | within `--memory` | two pass it by 30% | Missed. [One interpreter takes nine tenths](python-graphs.md#memory) of 512 MiB |
| An interrupted cell stops | 1 s | not measured | |
| Importing 1,000 files on eight nodes, speed over 0.3.0 | 5 | 2, over `--on here` | Not shown: [the eight nodes shared four busy cores](imports-on-nodes.md#figures) |
| **Copies and backups** | | | |
| Copying or tagging 225,000 blocks a node; the longest stall | 2 s; 0.2 s | 0.15 s; 0.048 s | Met, with no blob written |
| A first backup, rate over the disk's | 70% | 82% of writing, 141% of copying | Met |
| Its rate with more nodes | grows | 2.7, 3.8, 5.1 and 5.5 thousand MiB/s on 3, 6, 12 and 24 | Met on one machine, with a core for each node and folders in memory. Separate disks were not measured |
| The next backup, after 1% has changed | 2% | 1.01% | Met |
| A reserved nightly run beside backups, time over alone | 1.25 | 1.02 | Met |
| **Quick to change** | | | |
| CI; `./run check` | 25; 3 minutes | 35, at 29dec3bc; not measured | Missed. Its tests alone fill 32 cores for 17: [what was tried](quick-ci.md) |
| Compiling the README's program | 1.5 s | not measured | [The precompiled header](precompiled-header.md) |
| Lines in `src/worker` and `src/caller`, without new features | 30,400 | 38,300, with them | Missed. New features were not counted apart, and another 9,700 lines are now in `src/process_state`: [one runner](one-runner-for-steps.md) |
