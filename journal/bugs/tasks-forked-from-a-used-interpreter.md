# Dask tasks forked from an interpreter that had run others' code

An interpreter unpickled each bundle before it forked, and afterwards repeated the fork's imports and numba's compiling. It also ran the plain bundles
of all later graphs. So whatever a package did to the process stayed:

- numba's OpenMP layer skips a parallel loop in any fork of a process that has started it, and the uninitialised result was saved.
- A netCDF-3 file that a package kept open had one position for all forks, so tasks read other days.
- A library that takes tiny numbers as zero changed a later graph's counts.
- A pool that an import had started had no threads in a fork, which then hung.

The cure is in [the processes of tasks](../processes-of-tasks.md).
