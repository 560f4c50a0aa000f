# A task that imports a module drops the program's decorator

- **Found by** an independent test of Dask's tasks.
- **Shows:** after `lab.rain = clip(lab.rain)`, a task that imports `lab` runs the bare function, and gives -4 for 0.
- **Cause:** the check looks through `__wrapped__`, and finds the file's code.
- **Tried:** refusing a function that is wrapped in the program and bare in the file. That mended the case, but refused a wrapper that changes no result, such as one that times calls, which is right today. To send the wrapper was not tried.
- **Fix:** [such an import is refused](../refusing-what-a-task-cannot-match.md).
- **Test:** `xarray/task_drops_the_programs_decorator`.
