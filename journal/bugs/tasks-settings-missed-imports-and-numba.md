# What a task had set did not reach its imports, or numba

- **Showed:** twelve tasks set `clim.config.units` and then imported `clim.model`, and nine got the default's constant. Tasks that set a module's global and then
  called its numba function all computed with the old value. A numba function that used another of the program's modules, or called itself, raised.
  A timer that an import had started ran in only some tasks.
- **Cause:** the warm copy repeated imports and compiling without what the task had done first. numba pickles its functions with its own copy of cloudpickle,
  so they had globals of their own, and named modules that a task may not import.
- **Fix:** numba's functions go through Tarn's pickler. The warm copy repeats an import only if the package's globals were as its last import left them,
  and compiles only if the globals that the function names are the fork's. Timers make it unfit for forks.
- **Not chosen:** numba merges all copies of a function. To keep them apart would compile once for each of an ensemble's closures.
  So a bundle fails if it has changed the globals of a copy that numba dropped.
- **Left:** an import that reads what its task has set in another package, or in an object that is not plain data. The reference rules that out.
- **Tests:** `xarray/early_import_misses_the_tasks_options`, and those of numba's globals and of timers in `test_tasks_forks.py`.
