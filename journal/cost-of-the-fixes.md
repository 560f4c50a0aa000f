# What the fixes since 0.4.0 cost

Release 0.4.0 (1938d077) and 2c48f36d ran in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each cell has the three runs in order.

| `./run bench` | figure | 1938d077 | 2c48f36d |
|---|---|---|---|
| `nightly medium tarn 3 16 1` | seconds, the median of three rounds | 3.12, 3.04, 3.01 | 3.23, 3.23, 3.24 |
| `serial` | seconds for "assignments", the last of four | 1.05, 0.91, 1.00 | 4.30, 4.25, 4.73 |
| `serial` | the same for "reads" | 0.093, 0.091, 0.081 | 0.085, 0.088, 0.106 |
| `serial` | the same for "50 loops of 10" | 0.31, 0.36, 0.34 | 0.14, 0.13, 0.14 |
| `programs small shallow_water` | seconds as `forall` | 0.56, 0.70, 1.57 | 1.35, 1.46, 1.51 |
| `programs small shallow_water` | seconds as stencils | 1.59, 1.77, 1.82 | 1.80, 1.85, 1.91 |
| `programs small cg` | seconds | 0.64, 0.63, 0.57 | 0.72, 0.75, 0.78 |
| `backup 3 1000` | MiB/s of a first backup | 1,685, 1,468, 1,378 | 1,620, 1,520, 1,280 |
| `backup 3 1000` | seconds after 1% has changed | 0.04, 0.04, 0.04 | 0.71, 0.71, 0.76 |
| `backup 3 1000` | MiB/s of a restore | 724, 632, 614 | 754, 761, 623 |
| `backup 3 1000` | seconds of a normal nightly run beside backups, the median of three | 6.28, 5.49, 5.85 | 6.90, 7.05, 7.51 |

The nightly run is 6% slower by the medians. At 5173e31a it was 2% slower: 3.24, 3.14, 3.19 and 2.99 s, in turn with 3.15, 3.09, 3.10 and 2.98.
At 01d6f0f3 it was 5% slower: 3.13, 3.06 and 3.25 s, in turn with 3.15, 2.98 and 2.87.

No fix was timed alone. The likely causes of the three large costs are that [serial loops run on a worker](serial-loops-on-a-worker.md), that
[only deferred steps put loops off](bugs/streamed-loops-error-missed-its-handler.md), and that a backup reads the files that it reuses.

## With all the fixes

1938d077 and 8dce3fc1 ran in turn in the same way. The host kept the processors waiting in both first runs, and in the third of 8dce3fc1.

| `./run bench` | figure | 1938d077 | 8dce3fc1 |
|---|---|---|---|
| `nightly medium tarn 3 16 1` | seconds, the median of three rounds | 3.15, 3.01, 3.07 | 3.37, 3.30, 3.41 |
| `python` | MiB/s of Python's writes of 16 MiB | 471, 495, 502 | 375, 409, 451 |
| `python` | the same for reads | 1,589, 1,478, 1,619 | 904, 1,045, 1,095 |
| `python` | MiB/s of Python's writes of 256 MiB | 1,054, 1,067, 1,102 | 857, 880, 1,095 |
| `python` | the same for reads | 1,765, 1,910, 1,861 | 1,568, 1,506, 1,649 |
| `python` | MiB/s of Python's writes of 1 GiB | 1,081, 1,121, 968 | cut off at 90 s, 1,223, 1,121 |
| `python` | the same for reads | 1,706, 1,715, 1,574 | cut off, 1,951, 1,768 |
| `import --repeats 1` | seconds in the command | 4.59, 3.99, 4.37 | 5.53, 5.68, 7.31 |
| `import --repeats 1` | seconds on the nodes | 1.00, 0.83, 0.95 | 1.32, 1.38, 2.55 |

By the medians, the nightly run is 10% slower, Python's small reads have two thirds of their rate, and imports take 30 to 45% longer.

## What 0.3.0's fixes cost

These were the costs when 0.3.0 came out. Some have gone since.

| when | cost |
|---|---|
| a new cluster | waits for all its nodes |
| the catalog has no majority | named steps can't be saved, a node that restarts serves no arrays, and a node serves no first use of an array since it grew, or the node or the catalog restarted |
| a named step | leaves about 80 bytes in each group that it writes, for each array and while that exists. To skip it, those groups must serve |
| a body calls `mktime` with a negative `tm_isdst`, in a zone with summer time | its loop is serial |
| a group loses its majority while it commits an extension | that array can't be opened until it is back. A listing takes 3 s, and marks it |
| a program that has lost a race with an extension or an edit of coordinates | holds up the next: a reader for 3 s at most, and a writer while it rewrites the coordinates |
| an extension, or an edit of coordinates | takes one more round trip to the catalog |
| a disk has under 256 MiB free | scattered writes are refused, and element writes once half the reserve is gone |
| a commit of blocks | takes one more round trip. During a move, an upload needs three of four voters |
| a user with a quota makes arrays `like` another's that grows | each version of its large coordinates that only their arrays keep counts toward that quota. After the upgrade, check `tarn user list` |
| a user has a quota | attributes count toward it, and a block counts at least 4 KiB. One who is now over it keeps their arrays, but must remove some or be given more before adding any |
| one user of a shared cluster | may run 192 programs with loops at once, and have 192 MiB of attributes, where both were 256 |
| `to_zarr` of a variable of over 128 MiB | needs room and quota for a hidden copy of the result, which holds its snapshot |
| `tarn up` | takes as long as each node needs to read its blocks, and after a disk's loss to copy them |
| a machine is only short of cores | its node is never replaced, and stays aside for as long as that lasts |
| a program that starts while all nodes are paused | fails after 6 s, not 2 |
| the C++ library allocates for a string or a path, as `getline` may, in `main` or a serial loop | about 1.5 µs more each time. Read lines into one string |
| a loop whose body opens a file in Fortran | is serial |
| a program whose bodies leave files in `$TMPDIR` | sends them with every later loop |
| a stencil over arrays of different layouts | is slow |
| a loop with over 65,536 scattered runs of reads | runs again, under locks, if another program writes near them |
| a step whose loop reads more scattered blocks than a node has KiB of `--memory` | can conflict over blocks between them |
| loops that need much memory | have fewer iterations waiting, or take turns. Large reductions with your own operator fetch their data |
| `-fopenmp`, `-fopenmp-simd` or clang | bodies or stencils have one version, which may be slower. Keep OpenMP's code in its own files |
| a loop that fails while other iterations go on for long | runs those before the failure again |
| an iteration that computes for over 4 s, and longer than all before it | may make its loop start again, in a program's first few such loops |
| a serial loop, or a reduction with your own operator, that is far too large for the disks | fails only when they are full |
| an OpenMP team with `thread_local` or `threadprivate` variables | sends each thread's, and its loop fails if they are too large. `OMP_NUM_THREADS=1` gives the old behaviour |
| an overlapped step whose loop changes statics | waits for the save before it |
| `+=` in a step, under another rounding mode | counts as a read, and so can conflict |
