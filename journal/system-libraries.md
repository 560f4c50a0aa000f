# The state of system libraries

## The problem

A library in `/lib` or `/usr/lib` kept its worker's state. After `mpfr_set_default_prec(11)` in `main`, a body computed with 53 bits, and said nothing.

## Options

| option | verdict |
|---|---|
| carry them all, like the program's own | reasoned only. NetCDF brings in some fifty, with TLS, Kerberos and their secrets. Each would need the same build on every node, and be compared at every launch |
| refuse a body that calls a library which `main` has changed | reasoned only. It misses settings in the heap and what bodies change, and refuses what could be right |
| a list of setters to replay | reasoned only. It is never complete |
| **close their pages, and carry one once a body has touched it** | chosen. A library that only `main` uses costs nothing at a launch, and may differ on the nodes |

A fault opens the pages and lets the thread go on, where a write to a static ends the fiber. The reason is C++ libraries: one that comes first in the link
supplies instances of templates to Tarn too, which may hold a lock. Such a library is carried from the first launch.

The caller now also takes libraries' `malloc` into the arena, so a GSL spline or a UDUNITS converter that `main` made works in a parallel body.

## Those that can't travel

| library | why not | instead |
|---|---|---|
| BLAS | OpenBLAS has threads before `main` and writes a table in each call. Even the reference CBLAS writes a global | what decides its bits is known: the build, the kernels and the threads |
| NetCDF, HDF5 | their state is descriptors and thread keys | an identifier from `main` would mean nothing, or another file, so a body may call them only if `main` has no file open. They were never safe on two threads, so the loop is serial |
| libgfortran, OpenMP | likewise | the few calls that show their state are refused |

The tests use a small model of OpenBLAS, as installing it changes every program's BLAS. Debian's 0.3.21 was tried once, with `ddot` and `dgesv` on 1 and 3 threads: 300 of 300 right, in parallel.

## Cost

A `reduce` of 96 iterations after a change to one global, in a program that links NetCDF, on three nodes of two threads at a load average of 300. Three alternate runs of 600 loops:

| | before | after |
|---|---|---|
| the first loop, which starts the workers, ms | 62–77 | 88–119 |
| median, µs | 179–331 | 311–344 |

The second is within this machine's noise, but may be a real cost. It was not measured on an idle one.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/globals](../docs/internals/globals.md).

### System libraries

| library | what happens to its state |
|---|---|
| the C library, libgfortran, OpenMP and allocators | The worker keeps its own, apart from the ambient state. |
| BLAS and LAPACK | The worker keeps its own, but it must have the same build and the same choice of kernels. |
| NetCDF and HDF5 | It never travels. A body that calls them runs in the caller. |
| any other in `/lib` or `/usr/lib` | Its pages are inaccessible in the worker at first. Once a body faults on them, it travels like the program's own. |
