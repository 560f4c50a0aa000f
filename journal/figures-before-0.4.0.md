# Figures from before release 0.4.0

The manual had these figures at commit fad271d7. They are for the commits that they name, or else for work between 9c2dd48 and that commit.
[Earlier figures](earlier-figures.md) go further back.

The first three sections are from otherwise idle virtual machines with 32 AMD EPYC cores and AVX2. Unless a row says otherwise, 16 nodes of one thread
shared 16 cores and one disk. Machines of the same kind differ by up to 25%, so compare only within a table.

## The nightly run

`./run bench nightly medium tarn,mpi` runs each system in turn, with a new seed in each round. The peers, which `bench/nightly/README.md` describes, survive no failure.
These are the seconds of four rounds, in each of which MPI ran before both versions.

| system | runs | median |
|---|---|---|
| Tarn at 64e0beec | 3.26, 3.36, 3.15, 3.17 | **3.22** |
| Tarn 0.3.0 | 3.54, 3.97, 3.98, 3.97 | 3.97 |
| expert MPI | 4.32, 3.39, 3.45, 3.68, 3.52, 3.62, 3.55, 3.61 | 3.58 |

**Tarn is 1.2 times as fast as 0.3.0, and 1.1 times as fast as expert MPI. The aim of 1.5 times is missed.** Filling and sweeping take 0.98 s, the other loops
2.12, and the last save 0.12. Thirty cores are [no quicker](earlier-figures.md#between-releases) than 16 at this size, whether as 30 nodes or as three.

Tarn writes 4.47 GB. MPI writes 11.7, which is 3.3 GB/s over its run, and waits about 0.6 s for the disk. A slower disk would raise the ratio.
Tarn is bound by the processors, and [the budget](nightly-budget.md) shows where their time goes. The large size has not been timed for this version.
[Earlier figures](earlier-figures.md) have it, and Dask.

## Other work

`./run bench kernels` times each case on a small and a large input. These are medians of three runs of commit 6622200, with the range
where it is wide. In brackets is a hand-written loop on the same cores with its data already in place, or the round trips and syncs
that the operation needs. A tiny loop is small on one node and large on all 16, and an element operation is large from eight threads.

| median time, ms | small | large | at a653020 | aim |
|---|---|---|---|---|
| a tiny read-only loop | 0.42 (0.17) | 1.6 | | 0.3, missed |
| a tiny loop in a step | 0.24 (0.09) | 0.85 | 0.31 and 0.78 | 0.3, met on the small |
| a tiny saved loop | 1.5 (0.44) | 7.9 | | 2, met on the small |
| one read | 0.19 (0.17) | 0.36 | | within 1.5 times, met on the small |
| one write | 0.56 (0.35) | 0.92 | | within 1.5 times, missed at 1.6 |
| `compare_exchange` of one element | 0.48 (0.35) | 0.87 | | within 1.5 times, met on the small |

| million elements a second a node | small | large | at a653020 | aim, on the large |
|---|---|---|---|---|
| a stencil as `forall`, with wrapped indices (against the stencil form) | 24 (316) | 90 (977), from 83 to 98 | 26 and 85 | within 3 times, missed |
| the same with fixed edges | 28 (279) | 121 (940) | 28 and 97 | within 3 times, missed |
| a stencil of rank 4 | 45 (225) | 121 (127), from 116 to 168 | | within 1.5 times, met |
| a mean along the first of three axes | 53 (22) | 140 (455) | 35 and 124 | within 3 times, missed at 3.3 |
| along the second | 31 (59) | 141 (464), from 137 to 233 | | within 3 times, missed at 3.3 |
| along the last | 33 (60) | 136 (279), from 131 to 195 | | within 3 times, met |
| along the last two | 24 (45) | 173 (290), from 168 to 241 | | within 3 times, met |
| a skewed group-by of doubles | 13 (43) | 44 (266), from 42 to 75 | 16 and 47 | within 3 times, missed |
| scattered `+=`, with its save | 10 (14) | 20.3 (25), from 20.1 to 26.4 | | 20, met, barely |
| uniform gather | 9.0 (21) | 10.0 (21), from 7.6 to 10.1 | | 20, missed |
| chains of dependent reads | 0.37 (24) | 0.59 (5.8), from 0.53 to 1.0 | 1.45 and 1.33, on another machine | 5, missed |

Chains have since become 6 to 12 times as fast [on a busy machine](exchange.md#long-chains), where they are level with
a653020 or a little ahead. They were not timed again on an idle one.

## Ordinary programs

`./run bench programs [small|large] [NAME...]` times 20 programs, written as a user would write them, on 8 nodes and 8 cores. Each runs
at two sizes, checks its answer, and times its own plain version on one core, which saves nothing unless it writes files. These are
seconds at the large size: the median and range of three runs of commit 6622200. The aims are relative to one core's median.

| program | Tarn | one core | aim | what holds it back |
|---|---|---|---|---|
| `uneven_shares` | 0.57 (0.56-0.58) | 3.17 | half, met | |
| `rotate_axes` | 0.45 (0.34-0.47) | 1.45 | half, met | |
| `link_surfers` | 0.71 (0.58-0.76) | 2.11 | half, met | |
| `few_players` | 2.44 (2.28-2.55) | 5.26 | half, met | |
| `lens_warp` | 1.43 (1.08-1.49) | 2.89 | half, met, barely | |
| `pulse_fold` | 0.39 (0.25-0.39) | 0.40 | 3 times, met | |
| `row_digests` | 0.27 (0.26-0.29) | 0.48 | half, missed | ten saved loops on all nodes |
| `observations` | 1.10 (0.99-1.30) | 1.57 | half, missed | 20 million iterations and their results cross between nodes, in 1.1 GB |
| `climatology` | 4.17 (3.59-4.80) | 3.26 | half, missed | importing and exporting its files, which is about 40% of the time |
| `band_gain` | 0.52 (0.45-0.60) | 0.081 | 3 times, missed | a write to another element, and each read after it, calls the runtime |
| `regrid` | 0.36 (0.30-0.37) | 0.024 | 3 times, missed | its weights lie on other nodes than their rows, and 1.1 GB of blocks are copied |
| `shallow_water`, as stencils | 2.66 (2.13-2.68) | 1.90 | half, missed | 900 launches of one sweep, each of which exchanges halos and copies its fields |
| the same as a `forall`, in four runs of 64e0beec | 2.57 (1.92-3.45), and 5.65 with 0.3.0 | 1.86 | 3 times the stencils, met | |
| `cg` | 0.97 (0.83-1.02) | 0.15 | twice, missed | 735 launches |
| `sparse_edits` | 0.91 (0.76-0.91) | 0.017 | 25 times, missed | 500 launches, each with a read and a delivery |
| `work_list` | 4.76 (3.89-4.86) | 0.10 | 15 times, missed | 1,200 launches, each with two reads, a delivery and a `get`, from one thread |
| `small_boxes` | 1.68 (1.43-1.83) | | a fifteenth of a653020's 11.5, missed | a snapshot and a request for each, through one thread's event loop |
| `outside_calls` | 2.62 (2.30-2.72) | | a quarter of its 2.29, missed | likewise |
| `turnstiles` | 3.81 (3.25-3.96) | | a third of its 5.43, missed | one leader logs every operation |
| `flood_front`, with `collect` | 3.60 (3.12-4.13) | 0.73 | | 459 waves of scattered reads and writes |
| `mesh_tracer` | 1.60 (1.37-2.34) | 2.25 | | |

a653020's three figures are single runs. The journal has the [floors](small-operations.md#the-floors) that round trips set,
and [what was tried](ordinary-programs.md).

## Separate machines

```sh
tarn init --dir setup --threads 4 --memory 12G HOST...   # then `tarn node` on each, and `tarn status` here
nightly --lat LAT --lon LON --cycles CYCLES
```

Each virtual machine has 4 AMD EPYC cores and one node. The caller shares the first. Traffic goes through tunnels on
the same cores, with a round trip of about 3 ms, and the tunnels' speed differs from one set of machines to another. So compare only
within a table. With nodes of two threads and 400 MiB each, which is `--lat 2048 --lon 6400` on eight, the run took these seconds. Each version's first run was on fresh memory.

| machines | Tarn | expert MPI, with two ranks a machine, in one run |
|---|---|---|
| 8, at 3fbf0695 | 14.3, 12.7, 10.7 | 32.2 |
| 8 of another set, at 525e8fdf | 13.5, 12.0, 12.1 | |
| all 32 of that set, with `--lat 4096 --lon 12800` | 17.3, 16.7, 17.7 | 70.8 |

That is an efficiency of 70% on 32, against a target of 85.

In one run each on a third set of 32, whose links carried a median of 345 MB/s, 89bf0a8f took these seconds. Of the last one's four lines, only the first was compared with another version's.

| 400 MiB each, in memory | the same with 0.3.0 | with expert MPI | with a pause of 2 s, and then one link at 250 Mbit/s | 800 MiB each, with `--memory 200M` |
|---|---|---|---|---|
| **15.6** | 55.5 | 64.4 | 28.5 | 73.2 |

Beyond memory, about half of that time is spent waiting for the slowest few machines. The [journal](separate-machines.md) has the phases, a power cut, and a set that was far slower.
Efficiency is field per machine per second in the median run, against 8 machines. Release 0.2.0 reached [39% on 128](earlier-figures.md#separate-machines).

**The target of 80% at 128 machines is missed, and this version has not run on 400.** The links are the limit. In a cycle, a machine
sends about 560 MB among 8, 620 among 32 and 870 among 128, of which saves are about 390.

- Above 64 machines, iterations reach their data through a relay, so they cross the network twice.
  [Direct routes were slower](exchange.md#separate-machines).
- With 400 MiB each, whole runs of blocks lie inside the hot spot, and the busiest of 128 machines is asked for five
  times the mean. [Larger shares](../docs/internals/layout.md) even this out.
- Halos grow, as the layout cuts each share into more runs.

Lookups whose positions are read from an array carry them along, which makes 32 bytes for 20. On the 8 machines of the first table, with no
save beside them, a loop of them takes 1.8 to 2.6 s against 1.3 to 2.1. The aim of 1.25 times is missed there.

## 1,000 nodes on one machine

```sh
./run bench scale --nodes 1000 --lat 2560 --lon 5120 --cycles 1 idle loops results faults vast nightly
```

These are single runs, of 25ad96c on an idle machine where marked †, and otherwise of a653020 or earlier. The machine is a 32-core AMD EPYC virtual machine with 125 GiB, and was
also running builds and tests. Each node has one thread for bodies. The nightly part takes about 70 GiB. The idle figures come from
another run, held to 16 cores, and the first program was run by itself.

| | target | measured | |
|---|---|---|---|
| `tarn up` | 60 s | 1.4 s † | met |
| an idle node's memory | 30 MB | 12.8 MiB resident, at most 14.4; 2 to 4 threads | met |
| an idle node's share of a core | 0.3% | median 0.18%, at most 0.34% | met by the median node |
| a busy node's sockets, sampled each second | 100 | median 61, at most 93 | met |
| the first program | right | right | met |
| the large nightly run | a cycle in 15 s | one cycle is right, in over 31 s, of which lookups and patches take 11 each † | **missed**; four cycles were not run |
| replies that the caller handles for a launch | 32 | 32 by construction; not counted | met |
| an empty loop, median of 21 | 50 ms | 24 ms, also with an array open, or as a reduction † | met |
| a loop that saves a write on every node | | 376 ms † | |
| a program's first loop, which starts 1,000 workers | | 1.4 s † | |
| a `get` of 1 MiB from each node | bounded; other calls answered | 0.97 s; the caller grows by 84 MiB; its reads take at most 51 ms | met |
| a reduction with a relay dead | goes round it | 71 ms | met |
| racks with shaped links | right | four cycles had not ended after 6 minutes, on a busy machine | **not shown** |

At ba3ca6e3, all the parts but `nightly` gave right answers again on a busy machine, where `tarn up` took 8.3 s and an idle node 17.9 MiB and 0.39% of a core.

With so many nodes a block is smaller than the tile that a patch reads, so patches copy their neighbours, and all the messages share 32 cores.

On 200 nodes, the small nightly run is right while one node is killed and another paused
(`nightly-faults`). `tests/scale` runs 200 nodes in the suite.

### In network namespaces

Here each machine is a namespace, so nodes use TLS and time their links. The clock starts when all the nodes have been launched and their links are plugged in.

```sh
./run bench scale network                                                   # 300 machines start
./run bench scale network --machines 20 --each 10 --mbit 1000 --cut-after 2 calm cut
```

| on six cores of that machine, beside builds | measured |
|---|---|
| 300 machines of one node: every group serves | 6.4, 8.2 and 9.4 s |
| 200 nodes behind 20 links of 1 Gbit/s: a small nightly run | right in 16 s; and in 29 s with one machine cut off in mid-run |

### A 30 TB array

On the 1,000 nodes:

| | |
|---|---|
| creating 30.8 TB of doubles | 5.7 ms |
| a loop of 100,000 scattered writes | 1.2 s |
| reading one back | median 1.1 ms |
| a node's memory afterwards | at most 16.8 MiB |
| restarting a node, until `tarn up` has heard from all 1,000 that it has caught up | 1.4 s |

With 200 nodes the restart takes 0.5 s. Restart time was not measured on a node that holds much data.

## Data

```sh
./run bench memory --nodes 3 --threads 2 --lat 2048 --lon 3840 nightly in-memory
./run bench memory --nodes 3 --threads 2 --lat 1536 --lon 2560 --memory 96 smooth rough float32
./run bench memory --nodes 3 --threads 2 --memory 2048 blocks
```

Unless `--memory` is given, a node has a quarter of its share of the field, or as `--ratio` says. The spill file and blobs bypass the page cache, and the
counts are the device's, in sizes of the field. Blocks go to the disk encoded, so one pass reads less than one field. [Memory](../docs/internals/memory.md) says how it works.
Unless stated, figures here are from four cores of a very busy machine, so trust the bytes more than the seconds.

These are four cycles of the nightly run on a field of 1,920 MiB.

| `--memory` | read in a cycle | written in a cycle | the disks' peak |
|---|---|---|---|
| 160 MiB | 1.6 | 2.0 | 3.1 |
| 2,560 MiB | 0 | 1.3 | 3.7 |

The targets for the bytes are met: 2 read, 2 written and a peak of 3.2. The next table is of `nightly --lat 3072 --lon 6400`, a field of 4.7 GiB, on three nodes of two
threads. They had eight cores of an idle AMD EPYC machine, and the two versions ran in turn and printed the same lines.

| | `--memory 400M`, seconds | GB read and written | `--memory 7G`, seconds |
|---|---|---|---|
| fab30f80 | 49.3, 54.1, 50.3 | 31 and 39 | 28.6, 25.8, 27.8 |
| 0.3.0 | 73.5, 66.7, 74.8 | 64 and 48 | 42.9, 31.6, 33.6 |

**At four times memory the run takes 1.8 times as long as in memory, so the target of 1.5 is missed.** The limit is decoding each
block for each pass, and handing it from the node to its worker. Sixteen times memory has not been measured.

These are single runs on 960 MiB with `--memory 96M`, each with its save. A cell has the seconds, and the fields read and written. Three replicas of smooth data take 0.8 fields, and of the others 2.3.

| | smooth float64 | rough float64 | rough float32 |
|---|---|---|---|
| a fill | 0.8; 0 and 0.8 | 1.0; 0 and 2.3 | 1.3; 0 and 2.3 |
| a mean along time | 1.0; 0.3 and 0.1 | 1.1; 0.8 and 0.2 | 2.0; 0.9 and 0.3 |
| a transpose | 4.1; 0.4 and 0.8 | 5.0; 1.0 and 2.4 | 10.3; 1.3 and 2.7 |
| a scatter to one element in 64 | 1.6; 0.3 and 1.2 | 1.9; 0.7 and 2.8 | 3.9; 0.8 and 3.1 |
| 20 sweeps of a stencil | 3.6; 1.5 and 1.9 | 4.3; 3.4 and 2.0 | 7.4; 3.7 and 1.1 |

With so little memory a band of the stencil doesn't fit, so it reads its blocks several times. In those sweeps a node and its worker took up to 121 MiB, which is past the cap.
A worker with under about 16 MiB makes very slow progress on scattered reads.

A real machine holds 225,000 blocks. While that many of 1 KiB were written and then written again, the slowest write to another array took 0.12 and 0.20 s, against a target of 0.2.
A restarted node was `up` after 2.7 s, against 10. With blocks of the usual size, it first reads all that it holds, at the disk's rate.
[Copying or tagging](../docs/program/copies.md) that many took 0.13 s, and the slowest write to another array 36 ms, in one run of `./run bench memory blocks --nodes 3 --threads 1 --memory 2048` on four cores of a busy machine.

## Thin parcels

```sh
./run bench parcels 30
```

Among 400 machines, a thread's parcel for one worker has about one [record](../docs/internals/exchange.md#the-way-of-a-record) for each block that it touches. This gives
three nodes such parcels, and a real machine's 75,000 blocks each. It times 30 million scattered accesses so, and again in an order that fills the parcels well.
These are the seconds of one run on three cores of a busy machine.

| parcels | reads | reads and their results | assignments | `+=` |
|---|---|---|---|---|
| well filled | 2.9 | 3.3 | 7.1 | 2.8 |
| thin | 3.1 | 5.0 | 8.6 | 3.6 |

## Users

```sh
./run bench users          # reserved, short, idle, queue and peak
./run bench users night
```

Each part makes three nodes of one core, or four for the night, with one disk for all replicas. The nightly run has a field of 320 MiB and two cycles, and the other
programs are small nightly runs of separate users. These are single runs on three or four cores of a machine that was saturated with other work, so read them as rough.

| | measured | target |
|---|---|---|
| a [reserved](../docs/operate/classes.md) run beside 19 others, over its time alone | **1.34** | 1.25 |
| the same with `--memory 800M` | 1.31 | 1.5 |
| a normal run beside 19, 100 and 500 idle programs | **1.14, 1.21, 1.32** | 1.05 |
| what a node and its workers use beside those 500, in % of a core | 0.8 | 1 |
| 20 runs together with `--memory 800M`, over their time one after another | 1.10 | 1.3 |
| 200 clients beside 20 programs: p99 of an element's read; of its write, in ms | 24; **27** | 25 |
| ... of a small loop | **223** | 100 |
| ... with a node killed, the slowest element operation; small loop | 986; **2,092** | 2,000 |
| the night, besides its outage, over its time alone | **3.5** | 2 |

The clients make 920 calls a second in an open loop: each is timed from when it fell due. A tenth of them run a loop over 64 blocks each second.

In the night, a reserved run at four times memory shares its cluster with 19 programs and those clients. A node is lost and rebuilt, all nodes are killed for two minutes, and then
its caller is killed. Its lines were right, and no client had an error or a wrong answer. But some clients' small loops came to count as heavy loads, and waited for minutes behind the reserved run. The night has not been timed with the cure for that.

## Estimates for 30 TB and 120 TB on 400 machines

**These are estimates, not measurements.** They scale the [run beyond memory](#data) to machines with 16 cores, 19 GB of memory, a disk of 2 GB/s and a link of 10 Gbit/s.
The link's bytes are from an earlier run on 32 machines, with an allowance for relays. At 120 TB less of the field stays in memory, so a quarter more reads are assumed.

| a cycle needs | for each GB of field | seconds at 75 GB a machine | at 300 GB |
|---|---|---|---|
| processors | 13 core-seconds | 63 | 250 |
| the disk | 3.6 GB, or 4.0 | 135 | 600 |
| the link | 1.9 GB | 115 | 460 |

| four cycles, in minutes | if these overlap wholly | if they don't overlap | target | disk that a machine needs |
|---|---|---|---|---|
| 30 TB | 9 | 21 | 15 | 235 GB |
| 120 TB | 40 | 87 | 90 | 930 GB |

Data that barely compresses needs two to three times the disk and the link. None of this allows for the slowest of 400 machines, or for the loss in weak scaling above.

## The cost model

`./run bench placement` runs its cases on a *bed*: 16 nodes in network namespaces, with a core each, shaped for round trips of
200 µs in a rack and 1 ms between racks, and links of 2.5 Gbit/s. On an idle AMD EPYC of family 25 with 32 cores, it gives 0.4 to
0.5 ms, 1.2 to 1.3 ms and 2.5 Gbit/s. The figures are for commit e6c211e (the grid and the faults) or d26f394, and every loop checks its answers.

### The grid

The case `grid` varies arguments (0, 4 or 64 KiB), elements read (1, 128 or 8,192), body (1 or 50 µs) and skew, over 36 points. It compares the model with
the best of five fixed fractions of shipped calls, from `TARN_POLICY=fetch` to `ship`. Each loop lasts over a second. Each policy has a new program, and
its figure is the median of three loops, taken in turn; one whose first is 1.3 times the best is dropped. This run had four beds of 6 nodes side by side, for want of time on one of 16.

| links | points within 10% of the best | time over the best, geometric mean | worst | worst single loop |
|---|---|---|---|---|
| 2.5 Gbit/s | 35 of 36 | 0.89 | 1.13 | 1.44 |
| 250 Mbit/s | 34 of 36 | 0.99 | 1.14 | 1.31 |

The aim is 33 points, and 1.25 at worst. These show the range, in seconds:

| links | arguments, reads, body | the model | ship | half | fetch |
|---|---|---|---|---|---|
| 2.5 Gbit/s | none, 8,192, 50 µs, skewed | 1.38 | 2.84 | 3.09 | 3.15 |
| | 64 KiB, 8,192, 1 µs, even | 1.22 | 1.26 | 2.33 | 2.61 |
| | 4 KiB, 128, 1 µs, skewed | 1.46 | dropped | 2.64 | **1.29** |
| 250 Mbit/s | none, 1, 1 µs, skewed | 1.19 | 6.42 | 3.78 | 1.09 |
| | none, 8,192, 50 µs, skewed | 1.28 | 1.40 | dropped | dropped |

The model gains most on skewed calls that read much, by giving hot blocks holders. On slow links a loop of a second can repay few copies, so there it only matches the best fraction.

### The nightly run's choices

![Where the nightly run's column calls ran](cost-model-choices.svg)

The case `choices` runs two cycles of a 400 MiB field, and changes one thing at a time. Each bar is one run. Slower links make fewer copies, and
leave more calls with their owners. A dearer body makes more copies, and fetches more. The shares move little, because the columns use the copies that the lookups
have just made, which cost nothing. With three other processes on its core the node is [set aside](../docs/internals/slow-machines.md). With one it is not, and the
loops took 2.8 times as long, where an even spread would cost 3%.

### Other cases

Times are in seconds. Each is the median of two to five loops.

| case | the model | always shipping | aim | |
|---|---|---|---|---|
| `nightly`: columns and patches of two cycles, in two runs | 0.45, 0.40 | 1.59, 1.60 | 2.5x | met |
| `skew`: 50 µs calls, skewed and even | 1.74, 1.61 | | 1.25x | met |
| `writes`: skewed and even, with the save | 0.14, 0.10 | | 1.3x | missed: a hot block's home applies all its increments |
| `mix`: large arguments, large footprints and heavy bodies | 0.63 | 1.98 | 2x | met |
| `chatty`: a million scattered reads | 0.030 | | 0.1 | met |
| the same in a program's first loop, in four programs | 0.11 to 0.26 | | 0.1 | missed |
| `single`: p99 of 2 ms calls from 16 callers, in two runs | 0.016, 0.013 | 0.040, 0.040 | half | met |
| the same from 48 | 0.028 | 0.113 | half | met |
| `busy`: a plain loop, with 0, 1 and 4 other processes on one node's core | 0.79, 0.76, 0.77 | | | |
| `deciding`: ns for a call, as on 16 and 200 nodes | 51, 56 | | 50 | missed; 38 on a processor of family 26 |

None of these has been timed on separate machines with this version, nor has `skew` on 200 nodes. Tests simulate the choices of 1,000 nodes.

### A pause and a slow link

![Loops of 32,768 calls through a pause and a slow link](cost-model.svg)

This is one run of the case `faults`, whose loops usually take 0.23 to 0.31 s.

| fault | what happens | aim |
|---|---|---|
| a node is paused for 2 s | one loop takes 1.16 s, and the rest run as usual on 15 nodes | a wait of 0.3 s, missed |
| it resumes | it has its share again after 0.9 s | 2 s, met |
| its link is ten times slower | fetched calls go from 18% to 29%, and two loops take 0.36 and 0.48 s. After 0.9 s the node is set aside, in a loop of 0.95 s, and they take their usual time | a shift within 1 s, met |
| the link recovers | the node is still set aside 3 s later, when the run ends | |

Each of these loops takes a snapshot of its own, so a pause can also hold one up for an election. [Slow machines](slow-machines.md#a-second-round)
has the figures for loops within one step, among 200 nodes.
