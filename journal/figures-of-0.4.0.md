# The figures of release 0.4.0

These were the manual's pages on speed. [Today's](../docs/performance.md) replaces them. Two figures below were wrong: the link carries 1.15 GB for each GB among three nodes, and not 1.9,
and later runs did not find a grown cluster 3.4 times slower than a founded one.

The figures come from otherwise idle virtual machines with 32 AMD EPYC cores, AVX2 and 128 GiB of memory. All nodes share one disk, and every run checks its answers.
A figure such as 3.2 (3.0-3.4) is a median and its range. Machines of this kind differ by up to 25%, so compare only within a row.
In rows marked ‡, 0.3.0 ran on another such machine.

## The nightly run

The nightly run is a climate job of stencils, scattered lookups and reductions, which saves its field in each of four cycles. It is compared with
an expert's MPI program in `bench/nightly`, which also saves three copies but survives no failure.

```sh
./run bench nightly medium mpi,tarn    # or large; 16 nodes of one thread on 16 cores
```

| Seconds | Runs of Tarn | Tarn | Tarn 0.3.0 | Expert MPI | Synced writes to the disk |
|---|---|---|---|---|---|
| Medium, a field of 800 MiB | 6 | **3.20** (2.95-3.40) | 3.48 (3.06-3.84) | 3.58 (3.04-4.72) | 1.1-1.7 GB/s |
| Large, 3,200 MiB, straight after MPI | 3 | **17.6** (17.6-18.3) | 16.2 (14.1-17.7) | 55.0 (48.6-59.5) | 1.1-1.7 GB/s |
| Large, without MPI before it | 3 | **11.5** (11.0-12.6) | 13.3 (11.6-14.7) | | 1.1-1.9 GB/s |

At the medium size Tarn is 1.1 times as fast as MPI and as 0.3.0, which is less than the runs differ. The processors are the limit there.
Tarn's first working version, commit 35b1585, took 36 s (27-52) in three runs, in turn with runs of this one that took 3.16 s (3.15-3.52).

At the large size it is 3.1 times as fast as MPI, because MPI waits for the disk. Tarn compresses what it saves, and writes 18 GB to MPI's 47.
The disk's rate is that of a 2 GiB write with `dd`. MPI averaged only 0.85 GB/s, so a disk that sustains more would narrow the gap.

One node with many threads is as quick as many nodes with one. In three runs each, `./run bench nightly medium tarn 1 3 10` took 2.70 s (2.41-3.39)
on three nodes of ten threads, and 30 nodes of one thread took 2.86 s (2.59-3.39).

## Ordinary programs

`./run bench programs large` times programs that are written as a user would write them, on eight nodes with a core each. Each also times its own
plain C++ version on one core, which saves nothing unless it writes files. These are the seconds of three runs, or of eight where marked †.

| Program | Tarn | Tarn 0.3.0 | Plain C++ on one core |
|---|---|---|---|
| `uneven_shares` | 0.60 (0.58-0.62) | 0.56 | 3.18 |
| `link_surfers` | 0.67 (0.66-0.85) | 0.64 | 2.15 |
| `rotate_axes` | 0.47 (0.46-0.48) | 0.44 | 1.44 |
| `lens_warp` | 1.31 (1.15-1.32) | 1.35 | 2.96 |
| `shallow_water`, as `forall` | 1.16 (1.09-1.19) | 5.89 | 2.50 |
| `row_digests` | 0.31 (0.30-0.31) | 0.30 | 0.48 |
| `few_players` † | 3.32 (2.93-3.73) | 2.89 | 5.44 |
| `mesh_tracer` | 1.52 (1.17-1.57) | 1.69 | 1.91 |
| `observations` † | 1.19 (1.07-1.47) | 1.22 | 1.92 |
| `climatology` | 4.45 (3.89-4.53) | 4.05 | 3.48 |
| `pulse_fold` | 0.53 (0.44-0.53) | 0.46 | 0.40 |
| `shallow_water`, as stencils ‡ | 3.37 (2.83-3.53) | 2.64 | 2.46 |
| `flood_front` | 5.27 (4.91-5.95) | 4.53 | 0.66 |
| `cg` | 0.88 (0.83-0.90) | 1.17 | 0.22 |
| `band_gain` † | 0.66 (0.48-0.69) | 0.63 | 0.084 |
| `regrid` | 0.31 (0.29-0.40) | 0.55 | 0.023 |
| `work_list` | 5.37 (4.96-9.13) | 5.27 | 0.11 |
| `sparse_edits` † | 1.15 (0.87-1.29) | 1.11 | 0.022 |
| `small_boxes` | 1.97 (1.68-2.36) | 1.84 | 0.033 |
| `outside_calls` | 2.87 (2.81-3.42) | 2.74 | 0.001 |
| `turnstiles` | 4.37 (3.99-5.60) | 3.81 | under 0.001 |

Only the first nine beat one core. A program gains when each loop does much work. It loses when it runs hundreds of short loops or single operations,
because each costs a round trip. The row for the `forall` form of `shallow_water` is of a version that sent many loops in one message, and is of first runs on a new
cluster, and second runs, with `TARN_REPORT=2`, took twice as long.

**`few_players` is 15% slower than with 0.3.0.** Four rows of only three runs are 15 to 28% slower, which may be noise.

## Single loops and operations

`./run bench kernels` uses 16 nodes with a core each. These are its main cases, in three runs.

| Milliseconds | Tarn | Tarn 0.3.0 |
|---|---|---|
| Reading one element | 0.21 (0.21-0.31) | 0.24 |
| Writing and saving one element | 0.64 (0.63-0.88) | 0.72 |
| A tiny loop in a step, on one node | 0.37 (0.30-0.43) | 0.33 |
| The same on all nodes | 1.0 (1.0-1.5) | 1.1 |
| A tiny loop that saves, on one node | 1.8 (1.6-2.5) | 1.6 |
| The same on all nodes | 9.7 (9.0-12.1) | 10.4 |

| Million elements a second on each node, for the large input | Tarn | Tarn 0.3.0 | A hand-written loop over local data |
|---|---|---|---|
| A float32 stencil | 850 (806-977) | 879 | 372 |
| A sum | 314 (310-409) | 332 | 559 |
| An element-wise map | 195 (191-200) | 191 | 204 |
| A stencil as `forall`, with wrapped edges ‡ | 181 (136-198) | 80 | |
| The same with fixed edges ‡ | 90 (90-158) | 123 | |
| A transpose | 119 (100-132) | 11 | 45 |
| A mean along the first axis | 91 (91-104) | 93 | 422 |
| A skewed group-by | 25 (23-25) | 27 | 268 |
| Scattered `+=` | 19 (17-20) | 19 | 24 |
| Scattered reads | 10 (8.4-14) | 9.6 | 22 |
| Chains of dependent reads | 1.6 (1.3-1.6) | 1.3 | 5.3 |

So put short loops together in one [step](../docs/program/steps.md), which saves once. For several sweeps in a row, use [`tarn::stencil`](../docs/program/stencils.md)
in place of `forall`.

## Separate machines

Each AMD EPYC virtual machine has four cores, one node of two threads or two MPI ranks, and 400 MiB of the nightly run's field.
The systems ran in turn, three times each, and printed the same lines. `bench/nightly/README.md` has the commands.

| Seconds | Tarn | Tarn 0.3.0 | Expert MPI | Each disk writes | Each link carries |
|---|---|---|---|---|---|
| 8 machines, `--lat 2048 --lon 6400` | **12.2** (10.0-13.2) | 25.3 (24.4-32.3) | 35.4 (30.6-38.1) | 377-579 MB/s | 192-443 MB/s |
| 32 machines, `--lat 4096 --lon 12800` | **19.7** (16.1-22.7) | 47.5 (42.3-55.4) | 73.4 (64.2-81.4) | 208-410 MB/s | 274-597 MB/s, and one 94 |

Tarn is 2.9 times as fast as MPI on 8 machines, and 3.7 times on 32.

**Speed does not grow in proportion to the machines.** Eight of those 32 ran a quarter of the field in 11.2 s (10.3-12.3), so each of 32 machines did 57% as much in a second.
Every loop waits for its slowest machine, and a larger cluster is more likely to have a slow one.

The journal has [these runs in full](separate-machines.md), [later code on 128 and 400 machines](where-the-time-goes.md), and
[older ones](figures-before-0.4.0.md#separate-machines) on 128 machines and on 1,000 nodes of one machine.

## Data beyond memory

A node keeps on its disk what doesn't fit in its `--memory`. Here three nodes of two threads share eight cores and a disk that writes 1.2 to 1.5 GB/s.

```sh
./run bench memory --nodes 3 --threads 2 --lat 3072 --lon 6400 --ratio 4 nightly in-memory
./run bench memory --nodes 3 --threads 2 --lat 3072 --lon 8320 --ratio 16 nightly in-memory
```

| The nightly run's field | Runs | Seconds | Seconds with ample memory | Ratio | Read in a cycle | Written in a cycle | Most disk space used |
|---|---|---|---|---|---|---|---|
| 4,800 MiB, or 4 times memory | 3 | 60 (51-63) | 34 (34-37) | 1.8 | 1.6 | 2.0 | 3.1 |
| 6,240 MiB, or 16 times memory | 1 | 122 | 52 | 2.4 | 2.6 | 2.1 | 3.0 |

The last three columns are multiples of the field's size, and include all three compressed replicas. In the first row a node and its worker
peaked at 421 MiB, which is 5% over their `--memory`.

## Slow, lost and added machines

These are the seconds of a nightly run of two cycles. The first two rows are from three runs on [shaped links](../docs/cost-model.md#results), with
`./run bench slow-machine calm lost processor/2 --nodes 16 --lat 2560 --lon 5120`. The others are from five to ten smaller runs, with `./run bench growth`.

| Event | Without it | With it | Ratio |
|---|---|---|---|
| One of 16 nodes must share its core | 8.5 (7.5-9.9) | 8.3 (7.3-8.7) | 0.98 |
| One of 16 is lost | the same | 10.8 (10.6-11.9) | 1.27 |
| One of 12 is lost | 0.93 (0.91-1.03) | 1.13 (0.98-1.29) | 1.22 |
| One of 6 is rebuilt from an empty disk | 1.43 (1.27-1.49) | 2.05 (1.50-3.99) | 1.43 |
| All 12 restart in turn | 1.08 (1.02-1.10) | 2.03 (1.16-3.76) | 1.88 |
| 48 nodes began as a cluster of 3 | 1.28 (1.22-1.34) | 4.32 (4.29-4.99) | **3.4** |

No write waited more than 54 ms while that cluster grew. We don't know why it then ran so much slower than one that began with 48 nodes.

## Very many blocks

A machine that holds its part of 30 TB has about 225,000 blocks. `./run bench memory blocks --nodes 3 --threads 1 --memory 2048` gives each node that many, of 1 KiB each.
In one run, rewriting them all delayed no write to another array by more than 0.20 s. [Copying or tagging](../docs/program/copies.md) them took 0.15 s, wrote no data,
and delayed no write by more than 48 ms. A restarted node was up after 3.0 s. With blocks of the usual size, it must first read them all from its disk.

## Backups

`./run bench backup 3 2000` backs up 2,000 MiB of random values from three nodes, to the disk that they share. In one run, the first backup ran at 1,645 MiB/s,
where `dd` copied a file at 1,170. After 1% of the array had changed, the next wrote 1.01% as much. Restoring three replicas ran at 661 MiB/s.
A reserved nightly run took 4.66 s (4.57-5.00) beside backups, and 4.57 s (4.50-4.82) alone.

On another machine, three first backups ran at 1,438 MiB/s (1,384-1,631) from three nodes, and at 1,750 (1,543-1,771) from nine. Backups have not been timed on a network file system.

## Many users

`./run bench users` runs a nightly job of 320 MiB beside other users' programs, on three nodes with a core each. A *reserved* job has the highest
[class](../docs/operate/classes.md). These are the seconds of three runs.

| The nightly run | Alone | Beside the others | Ratio |
|---|---|---|---|
| Reserved, beside 19 busy programs | 2.31 (2.02-2.41) | 2.57 (2.44-4.11) | 1.11 |
| The same with memory short | 2.06 (1.94-2.28) | 2.72 (2.31-3.27) | 1.32 |
| Not reserved, beside 19 idle programs | 2.10 (1.98-3.11) | 2.22 (2.21-2.33) | 1.06 |
| Beside 100 idle programs | the same | 2.12 (1.97-2.20) | 1.01 |
| Beside 500 idle programs | the same | 1.99 (1.94-2.04) | 0.95 |

The 500 idle programs cost each node 0.9% of a core. With memory short, 20 programs took 1.26 times as long together as one after another.

In the same benchmark, 200 clients make about 920 calls a second in all. Each call is timed from when it fell due. None failed or gave a wrong answer.

| Milliseconds in the middle run of three: median, 99th percentile, slowest | Reading an element | Writing one | A small loop |
|---|---|---|---|
| Alone | 0.5, 1, 5 | 0.9, 2, 8 | 4, 10, 10 |
| While 20 programs start | 2.3, 462, 887 | 4.1, 563, 1133 | 36, 1501, 1660 |
| Beside those programs | 1.3, 7, 806 | 2.6, 12, 679 | 22, 84, 1246 |
| When a node is then killed | 2.0, 504, 817 | 3.9, 491, 809 | 32, 1347, 1413 |

## Estimates for 30 TB and 120 TB

**These are estimates, not measurements.** They scale the [runs beyond memory](#data-beyond-memory) to 400 machines, each with 16 cores, 19 GB of memory,
a disk of 2 GB/s and a link of 10 Gbit/s. So 30 TB is 4 times memory, and 120 TB is 16 times. The link's bytes come from an earlier version's run on 32 machines.

| Limit | What a cycle needs for each GB, at 30 TB and at 120 | Minutes for four cycles on 30 TB | On 120 TB |
|---|---|---|---|
| Cores | 15 and 19 core-seconds | 4.7 | 24 |
| Disk | 3.6 and 4.6 GB | 8.9 | 46 |
| Link | 1.9 GB | 7.6 | 30 |
| All three, if they overlap wholly | | **9** | **46** |
| All three, if they don't overlap | | **21** | **100** |

The disk is the tightest limit, and one of 0.3 GB/s would need an hour for 30 TB. Data that barely compresses needs two to three times the disk and the link.
None of this allows for waiting on the slowest machine. The loss seen on 32 machines would multiply these times by 1.75.

## The cost model

`./run bench placement grid --nodes 6`, before the model used the node's link rate: 18 of 18 even points and 17 of 18 skewed ones were within 10% of the best fixed fraction.
The geometric means were 0.98 and 0.79, and the worst 1.06 and 1.13. On links of 250 Mbit/s nine points gave 0.91 to 1.10.
