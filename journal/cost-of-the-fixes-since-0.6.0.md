# What the fixes since 0.6.0 cost

Release 0.6.0 (3cbda2d2) and 42f00b20 ran in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each cell has the
three runs in order, in seconds. Every nightly run's lines matched the reference.

| `./run bench` | 3cbda2d2 | 42f00b20 |
|---|---|---|
| `nightly medium tarn 3 16 1`, the median of three rounds | 2.94, 3.22, 3.39 | 3.13, 3.31, 3.21 |
| the same, its slowest round | 3.38, 3.27, 3.64 | 3.35, 3.79, 3.46 |
| `programs small cg` | 0.099, 0.183, 0.121 | 0.110, 0.133, 0.119 |
| `programs small flood_front` | 0.217, 0.199, 0.224 | 0.234, 0.247, 0.241 |
| `programs small shallow_water`, as stencils | 0.345, 0.364, 0.392 | 0.351, 0.361, 0.322 |
| the same, as `forall` | 0.344, 0.365, 0.431 | 0.419, 0.368, 0.406 |
| `programs small ordering`: sort | 0.064, 0.061, 0.055 | 0.058, 0.060, 0.061 |
| the same: scan | 0.068, 0.063, 0.062 | 0.069, 0.067, 0.065 |
| the same: select | 0.025, 0.026, 0.023 | 0.025, 0.023, 0.021 |

Only `flood_front` is outside the old range, by 11% in the median. No fix was timed alone. The likely cause is that a resident loop now has its
[rights checked](bugs/resident-step-heard-nothing.md) when it first reads a block.

Later, 8e8ef039 ran the same way beside 3cbda2d2. The medium nightly's medians were 3.03, 3.14 and 2.68 s, against 3.29, 3.31 and 3.44. Its slowest round took 3.35, against 3.86.
The host was busy during one run of each. [Cheap crowds](cheap-crowds.md) has `bench users`.

## Not timed on an idle machine

- Dask's jobs took 1.07 times as long in a fresh program and 1.03 in a running one, in one run each on a busy machine. An earlier form gave 1.09 and 1.20. Those with a witness
  take 1.2 to 1.4 times as long, and a graph with a global of 50,000 small objects about three times.
- A resident loop now looks up every pointer that its globals lead to. With a table of 30,000 vectors, a tester's 200 small loops took 1.13 s against 0.16. With 60,000 they stay on
  the workers, and took 5.3 s against 0.37. [Most of that is gone](bugs/global-table-slowed-small-loops.md).
- Backups, named steps, lazy xarray, and steps that look at what an impure body has written.

## Formats and availability

- The catalog is in format 8, log records in 6, and backups in 4. A backup's indices, manifest and catalog take twice the room.
- An error that says "removed" waits while the catalog, or a group that has yet to drop the array, is down.
- A backup of a very large, busy catalog can hold its edits for over 3 s.
- A quota can fail a step halfway. A program that is paused for 8 s loses its unfinished save, with an error, if its own user is refused room just then.
- If a body of a try that was given up keeps its thread for over 2 s, all the program's workers are replaced, and sealed work is lost.

Each note in [bugs/](bugs/) has its own fix's cost.
