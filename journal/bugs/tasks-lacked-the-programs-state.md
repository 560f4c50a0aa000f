# Dask tasks lacked their program's state

- **Showed:** on the cluster, a task saw no environment and none of xarray's or Dask's options, and `random.Random()` was not seeded. A module that it imported had its file's values. With several threads, a module was sometimes not sent.
- **Found by:** independent tests of xarray and of calls, and an independent reading of the code.
- **Cause:** a short list of settings travelled. Imports went to the disk. Threads shared cloudpickle's registry with no count.
- **Fix:** the environment and the libraries' settings travel. An own module that a task imports is run from source that the program sends, gets the program's values, and must have its functions' code. The registry is counted under a lock.
- **Tests:** in `xarray/`, `task_imports_own_module_from_disk`, `tasks_lose_*`, `threads_lose_own_modules` and `own_random_generator_is_not_seeded`, and `tests/python/test_tasks_state.py`.
- **Cost:** a graph runs again the first time that a task imports one of the program's packages.
- **What stays:** a module's value that can't be pickled is the one that its file gives. The settings of other installed libraries don't travel.
