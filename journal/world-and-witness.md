# One world for a graph, and a witness beneath it

About 25 kinds of ordinary Python saved wrong values in 0.6.0, after two rounds of [a guard for each](refusing-what-a-task-cannot-match.md).
Most had one cause: each function and argument was pickled apart, by cloudpickle. This replaces that page's rules for imports.

## The world

A graph has one pickle of the program's modules and of whatever its bundles share. Bundles and results refer to its objects by number.

| option | result |
|---|---|
| a pickle for each function, as before | no identity holds between two of them |
| whole modules in one pickle | a trial cured 12 of 54 cases. An unused global of 200 MB cost 2 s, and unused imports broke right programs |
| globals that load at first use | not built. It needs a subclass of `dict`, which a module can't have, and which `eval` and class bodies bypass |
| all functions and objects in the world | not built. Each interpreter would load every task's own arrays |
| **what code names, and a stand-in for the rest** | chosen. Any use of a stand-in fails the bundle, even if that is caught, and the graph runs again with the value |

- Numbers and short texts always travel, so `is None` is right for any global. `type(x)` of a stand-in is wrong unseen, so [more travels](bugs/first-faults-of-the-world.md) where that is likely.
- An object joins the world if it is a class, a global, a bare `object()`, or code that two bundles call. Any other is copied for each bundle.
- Globals are set in the order in which they were defined, code first. cloudpickle fills a function's globals while its class is half made, and a key then gets the wrong hash.
- The hooks of the program's metaclasses and bases don't run again, as their registries are copied.
- A constant in a result is the program's own only if its checksum is as it was at its arrival. Otherwise a fitted model would come back unfitted.
- An installed module's constant is that module's own on the node if its state is equal. To set the state there was rejected: the name may mean another object.
- A cache's entry that can't travel is left out, and made again.

## Files

A task's home was private, so that libraries could keep caches there. To refuse each dotfile that it lacked would refuse everybody with a `matplotlibrc`,
and an overlay would still lose writes. So it is the program's own, and is compared as any folder is. Only matplotlib needed another place for its cache.

## The witness

A trial turned 46 of 54 silent cases into errors. This form differs from it as follows:

| choice | why |
|---|---|
| the first, middle and last bundle of a layer, while up to 14 others say whether they hold data | if only another has any, that one's tasks run again on the nodes, for their records |
| each task gets the inputs that it had on the node | to repeat plain tasks would compile numbagg again, and pass its rounding on to thresholds |
| all tasks share one fork | as under Dask. That shows a generator or a cache that each bundle begins anew |
| a difference must repeat in 3 to 12 forks, over a second, for each leaf of the result | a time stamp then refuses nothing, and hides nothing beside it |
| rounding is 2e-5 for float32, and 1e-9 for float64 | the trial's 1e-4 passed an error of 0.05 K |
| the fork has a worker's walls, its own positions in open files, and no shared memory to write | the trial's overwrote a file of the program's |
| a name in Dask's configuration exempts a function | it needs no new call |

A first form used `_Fork` whenever the program had threads, for fear of OpenBLAS's handler, and made Python's calls around it through ctypes. Six threads that computed at once
then didn't end in 120 s, for a cause that was not traced. Now one native call holds the GIL until the other threads are asleep, and uses `fork`. The program gives up on a fork that is idle.

The tests of isolation and two fault tests keep state or look at their own process on purpose, so they exempt their functions.

## Cost

Tarn's side of 24 jobs of `bench/dask` at scale 0.15, old and new in turn, once, on four cores of a machine with a load near 80: the geometric mean was 1.07 of 0.6.0's
in a fresh program, and 1.03 in a running one. The two witnessed jobs took 1.2 to 1.4 times as long. A first run gave 1.09 and 1.20, as each bundle described all its
libraries, each graph made folders, and a misspelt name in cytoolz made Dask's sums seem not plain. Only `eofs` gave other bits than with 0.6.0, which was not looked into.
