# The processes of Dask tasks

[Four bugs](bugs/tasks-forked-from-a-used-interpreter.md) came from one guess: that to import a package, or to compile, leaves a process fit to fork and to reuse.

| option | result |
|---|---|
| fork each bundle from a root that has run nothing | right, but bundles that import or compile took 10 to 30 times as long |
| the root keeps the plain bundles, as before | not built. flox and xarray call numbagg, and `numpy.seterr` is a plain task, so the root would still change |
| one copy for each graph, which runs plain bundles and forks the others | not built. A plain bundle would see the packages that its neighbours had imported |
| a warm copy for each set of functions | not built. Each closure given to `delayed` is another function, so such graphs would always be cold |
| **a plain copy and a warm copy for each graph, the second checked after each warming** | chosen. A graph costs each interpreter about 40 ms more, and imports and compiles anew |

- The root imports a library of its list only once a graph has needed it, since `import dask.array` takes over a second.
  A plain bundle that comes to such an import starts again once the root has made it. Before that, the next graph paid for it a second time.
  The root uses the paths and variables of the program's first graph, so it doesn't matter which graph starts an interpreter.
- numba's `workqueue` leaves a thread, which would make each bundle of a parallel function compile for seconds. It starts that again after a fork, so it is not counted.
- numbagg builds its loops without numba's event for compiling. Once it was no longer plain, each chunk would have compiled them, so the warm copy repeats that call too.
- An import is not repeated if the task had changed its variables, paths or folder first. Other effects of an import, such as a patch to another package, still reach those bundles of the same graph that fork later.
- conda-forge had no numba for Python 3.14 that took NumPy 2.5, so the newest packages' tests use Python 3.13.

## Cost

Tarn's side of `./run bench dask --scale 0.15`, old and new in turn for each job, once, on three cores of a machine with a load average near 75. Single jobs vary by a half.
The geometric mean of the times was 0.92 of the old in a fresh program, and 1.18 in a running one. That was before a plain bundle left its imports to the root.
The worst is `own_function` in a running program, 3.1 s against 0.6, as numba compiles again for each graph.

Most of that compiling is numba importing its own 200 modules, so the root now imports three that bring most of them, once a graph has needed them. On a busy machine,
a small function's first call in a task of a later graph took 0.65 to 1.0 s of processor time without them, and 0.4 to 0.55 with them. The whole benchmark was not run again.

- To have the root ready numba's contexts would save more, but that loads other packages' extensions.
- To compare all packages' options around each of numba's own imports made that call take 2.7 s. That comparison [has since gone](bugs/early-import-missed-another-packages-option.md).

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/python](../docs/internals/python.md).

### Interpreters

The worker's blocks give way to its interpreters' memory. As NumPy allocates sooner than blocks can leave, an interpreter
is counted in advance as holding seven copies of its bundle's values, up to 256 MiB.

An interpreter's first process, its *root*, runs no task. It imports only a fixed list of libraries (`PRELOADED`), with whatever
they import themselves. Each graph gets new copies of it, so nothing passes from one graph to the next:

- One copy runs the *plain* bundles, which name only NumPy, Dask, xarray and a few such libraries.
- Every other bundle runs in a fork of its own, so that it leaves nothing behind. It forks from a *warm* copy, which unpickles the graph's functions,
  and repeats earlier forks' imports and numba's compiling. It leaves out compiling that could have read globals which the fork's task had set, and
  imports that came after any other statement of unknown code.
- A fork loses threads and timers, and shares descriptors and shared mappings with the next. If warming has left any of these, or has changed the modes of arithmetic,
  the warm copy ends, and the graph's bundles fork from the root. The threads of numba's `workqueue` don't count, as it starts them again.

If any of these processes is killed, its worker ends too, and the step is replayed. If one is paused, its worker counts as stalled.
