# Python's own functions on the cluster

## The problem

Of 25 ordinary jobs of a climate lab, 10 didn't run through xarray, as the C++ expressions lacked an operation or a user's own function was needed. Expressions
ran 12 of 31 idioms of xarray and xclim. A trial of a chunk manager ran 22, since xarray and its libraries test for Dask itself. A prototype that ran Dask's graphs as loops ran all 31.

## Choices

| question | chosen | the other way |
|---|---|---|
| values between stages | transient arrays, in no catalog | the prototype's hidden array cost rounds in the catalog, and its vast extents would count toward a quota |
| tasks to workers | shelved in the share that runs them | in the launch, every worker got all tasks |
| starting interpreters | a keeper, on demand | one sleeping process for each thread could not be replaced after Ctrl-C |
| state in modules | a fork for each bundle that has code beyond a few libraries | unpickling afresh, as in the prototype, misses installed modules. To warm up on the same task would run it twice, and leave its state behind |
| which graphs go to the cluster | those that read it | a global scheduler would also take graphs that use local files and objects |
| one wheel | a small binding on Python's stable interface | pybind11 can't use that, and nanobind only from 3.12. Neither was timed |
| a fault in a long graph | legs of unconnected bundles | to save live values needs a hidden array of a size that isn't known before the step, and a step can't open one. So a connected graph still starts again |

## What went wrong

- A seeded graph gave other bits in a program's first run. Dask's modules draw seeds as they are imported, and the first task imported them. Each import now has its own stream.
- Eight users of one chunk joined its bundle, so a small graph ran on one thread. Only a layer of 16 chunks or more now takes its users in.
- With one member to a chunk, an ensemble's pairwise score took 27.5 s, against Dask's 4.6 over whole ensembles. The first of five axes now stays whole. That has not been timed again.

## Figures

Four cores of a machine with a load average of 90 to 125, one run each, so trust only factors of two. xarray 2026.9 and Dask 2026.8.

- All 31 idioms stay lazy and agree with NumPy. All 25 jobs agree with Dask distributed, over 0.5 GB, with at most 312 MiB in the caller.
- In a fresh program the geometric mean of their speed is 0.7 times Dask's, and 9 jobs are under half. The aim is 1.5. Tarn's times include starting Python and importing on the nodes, of which
  `import dask.array` alone took 1.4 s, and Dask's don't. Starting interpreters on opening would hide some of that, but would start them all over a shared cluster for any small job.
- A graph of 160,000 tiny tasks took 34 s, with 8 s of processor time and 604 MiB in the caller.
- Anomalies of 6 GiB of very compressible values took 17.5 s on three nodes of 512 MiB. One node, with its worker and interpreter, peaked at 444 MiB.
  A transpose of a computed array of that size took 207 s and peaked at 584 MiB, and a user's function along time 86 s and 660 MiB. Both were right, but over the limit. The cause was not looked for.

## Against Dask, with a benchmark

One run of `./run bench dask --scale 0.3`, on four busy cores. All 25 jobs agreed, with at most 345 MiB in the caller. The geometric mean of their speed was 0.45 times Dask's in a
fresh program (0.22 at worst), and 1.82 times in a running one (1.07 at worst). A first run takes about 2 s longer, which weighs more here than over 0.5 GB. `import dask.array` is 1.4 s of
that, as it imports xarray, pandas, SciPy and numba. Interpreters that outlive a program would remove it, and were not built.

## Memory

`./run bench dask-memory` gives the peak of a node with its worker and interpreters, at a `--memory` of 512 MiB. These are single runs, with `--times 0.7`.

| MiB | transpose | a user's function |
|---|---|---|
| before | not run | 625 |
| the heap is trimmed before a fork, and five copies of a bundle's values are counted in advance | 559 | 545 |
| seven copies | 565 | 529 |
| and the blocks' least share is a quarter of what interpreters leave | 490 | 482 |

At four times memory that is not enough. Anomalies peak at 437 MiB, but those two jobs at 669 and 664, of which one interpreter has 463. Dask may plan larger chunks between the steps
of so large a shuffle, but that was not checked. The transpose is also slow, perhaps since each of its thin chunks writes a little of many blocks: its workers' time goes to encoding and decoding.

## The finer rules, as of 0.6.0

### What a task gets

These add to [program/dask](../docs/program/dask.md).

- Each function or argument that is given to Dask has its own copy of the modules that are not installed. In it, locks are free
  and `functools.cache` is empty. A task's import of such a module raises `RuntimeError`, even if the task catches `ImportError`.
  A package that lies beside NumPy counts as installed.
- A node imports a package once for a computation if the function names it as a global, or imports it before it does anything
  else. A later import could read what the task has set, so it may be repeated for each chunk. Python's own modules, numba, and
  libraries such as NumPy and SciPy are spared that.
- If tasks of several functions share a numba function, and change a global that it uses, the computation may raise
  `RuntimeError`.
- A task starts in the program's folder. `HOME`, `TMPDIR` and the numbers of threads are the node's. While a long task runs,
  computations from the program's other threads may have to wait.
- A computation also fails if a task leaves a new generator in an argument, or draws from one that an installed package made at
  its import.
- numba compiles for one processor on all nodes, and MKL uses the code that suits any. `NUMBA_CPU_NAME` and `MKL_CBWR` choose
  otherwise.
