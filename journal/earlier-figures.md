# Earlier figures of the nightly run

The manual had these for releases 0.2.0 and 0.3.0.

Unless a row says otherwise, figures are for commit 25ad96c, run in turn with the last release, a653020. They are from 16 nodes of
one thread, with the program, on 16 cores of an otherwise idle virtual machine: an AMD EPYC of family 25 with AVX2, and one disk that writes 2.0 GB/s.
Every run checks its answers. Machines of the same kind differ by up to 25%, so compare only within a table. Placement is in
[the cost model](../docs/cost-model.md), and separate machines are in [its section on them](../docs/performance.md#separate-machines).

## The nightly run

`./run bench nightly medium tarn,mpi` runs each system in turn, with a new seed in each round. These are seconds, and each phase is
the median of the six runs. The peers, which `bench/nightly/README.md` describes, survive no failure.

| system | runs | median | sweep | lookup | column | patch | reduce |
|---|---|---|---|---|---|---|---|
| Tarn | 3.02, 3.12, 3.26, 3.33, 3.57, 6.02 | **3.30** | 0.87 | 1.19 | 0.44 | 0.38 | 0.21 |
| Tarn at a653020 | 3.08, 3.37, 3.82, 3.86, 4.03, 4.13 | **3.84** | 0.91 | 1.62 | 0.39 | 0.43 | 0.22 |
| expert MPI | 3.42, 3.42, 3.57, 3.84, 4.41, 4.56 | **3.71** | 0.58 | 0.79 | 0.51 | 0.25 | 0.06 |
| the same, with `--bind-to core` | 3.29, 3.41, 3.59, 3.59, 3.81, 4.06 | **3.59** | 0.60 | 0.78 | 0.51 | 0.23 | 0.06 |

The rest is filling the field and waiting for saves. Tarn waits about 0.1 s, since its saving overlaps the other phases. MPI's
times are the sums of its phases, and its lookup includes dealing the tiles out. Without its two phases of saving, bound MPI takes 2.2 s.
`tarn up` binds each node to a core, so MPI was also run bound. The host was short of processors in the round that has Tarn's slowest run and
MPI's two slowest.

**Tarn is about 1.1 times as fast as expert MPI, and their ranges overlap. The aim of 1.5 times is missed.** Tarn writes 4.47 GB to MPI's 11.7.
So it is bound by the processors, where MPI is partly bound by the disk:

- A lookup's body runs twice: as far as its first read where it starts, and again at its data.
- [Saving](save-cost.md) encodes, checksums and sends each block, on the cores that run the next phase.
- The [sweeps](stencil.md#where-the-rest-goes) wait for the slowest worker, which takes up to twice as long as the quickest.

| seconds | Tarn | at a653020 |
|---|---|---|
| the large size, which writes 17.9 GB | 9.5, 11.8, 12.1 | 10.6, 13.4, 15.4 |
| its lookups | 3.69, 4.71, 4.82 | 4.61, 5.98, 6.89 |
| the medium size on the [shaped test bed](figures-before-0.4.0.md#the-cost-model) | 4.22, 4.61, 5.09 | 4.89, 5.24, 5.52 |

The large size is 1.14 times as fast as at a653020, against an aim of 1.6.

Two comparisons date from before a653020. At the medium size, Dask with numba took 11.7, 11.7 and 12.4 s and saved one copy, which
is 3.4 times Tarn's time at 3c01037. The aim of four times is missed. At the large size, MPI took 46.1 s in one run, of which it waited
36 s for the disk.

## What the fixes of 0.3.0 cost

`./run bench nightly medium tarn 1`, in turn for each version, on an otherwise idle virtual machine with 32 AMD EPYC cores. These are seconds.

| version | runs, in order | its reductions |
|---|---|---|
| 0.3.0 at 5217bbac | 4.02, 4.22, 4.02 | 0.31 to 0.34 |
| 0.2.0 | 3.59, 3.59, 4.04 | 0.20 to 0.24 |

## Deferred steps and staged bodies, on an idle machine

The medium run, in turn with 0.3.0, six times each. 6fe4cf00 has staged bodies and packed records, but doesn't defer.

| | seconds | sweeps | lookups |
|---|---|---|---|
| 6fe4cf00 | 3.05 to 3.24 | 0.84 to 0.98 | 0.91 to 1.03 |
| 0.3.0 | 3.46 to 3.89 | 0.83 to 1.10 | 1.23 to 1.39 |

That is 1.2 times. The later changes brought it to [1.3](figures-of-0.4.0.md#the-nightly-run), and were not timed apart on an idle machine.

## Between releases

These are the seconds of three rounds. The host was short of processors in the first, most of all during the runs on 30 cores.

| system | runs | median |
|---|---|---|
| Tarn at 21b7d3d0 | 2.17, 2.16, 2.78 | **2.17** |
| Tarn 0.3.0 | 4.19, 2.87, 2.60 | 2.87 |
| expert MPI | 3.09, 2.80, 2.86 | 2.86 |
| Tarn on 30 cores, as 30 nodes | 4.50, 2.23, 2.40 | 2.40 |
| the same as 3 nodes of 10 threads | 5.02, 2.54, 2.33 | 2.54 |

**Tarn is about 1.3 times as fast as 0.3.0 and as expert MPI. The aim of 1.5 times is missed.** In the median run the sweeps take 0.58 s, the other loops
1.43, and the last save 0.15. Thirty cores are no quicker than 16 at this size.

## Separate machines

These have 400 MiB of the field each, and tunnels that carried about 130 MB/s under load (commit a3f60d6):

| machines | LAT x LON | four cycles, seconds | their lookups | efficiency |
|---|---|---|---|---|
| 8 | 2560 x 5120 | 18.1, 18.3, 18.7 | 8.5 to 10.7 | 100% |
| 32 | 5120 x 10240 | 22.7, 23.9, 25.2 | 7.4 to 8.4 | 77% |

These had tunnels of about 250 MB/s, and also ran the last release. The first two rows are commit 23e4915, and the last is bd5a9f8.

| machines | LAT x LON | cycles | seconds, each run | a653020 | lookups, a cycle | efficiency |
|---|---|---|---|---|---|---|
| 8 | 2560 x 5120 | 4 | 16.1, 13.7, 12.7 | 16.3, 15.2, 14.5 | 1.7 | 100% |
| 32 | 5120 x 10240 | 4 | 20.9, 19.9, 20.0 | 22.7, 21.7 | 1.7 | 69% |
| 128 | 10240 x 20480 | 2 | 17.6, 17.8 | 21.5, 20.2 | 4.9 | 39% |

Efficiency is field per machine per second in the median run, against 8 machines. A run of two cycles bears more of
the start and the last save than one of four.
