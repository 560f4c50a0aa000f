# Code went on after a refused system call

- **Found by:** independent tests.
- **Showed:** a body's `sendfile` copied nothing, a task's `os.system` ran nothing, and a task went on after `raise(SIGTERM)`. Each saved wrong values.
- **Cause:** the filter answered `EPERM` and told nobody. Only functions that were listed by name were checked for it.
- **Fix:** [a refused call raises `SIGSYS`](../refusals-and-files.md), and calls on the process's own descriptors are allowed.
- **Tests:** `bodies/bodys_refused_call_goes_unnoticed`, `bodies/refused_calls_are_named`, `xarray/refused_command_is_skipped`, `xarray/task_goes_on_after_its_own_signal`, `python.test_tasks_confinement`.
- **Cost:** code that tries a refused call and has a right way without it now fails, unless it is on the list of probes.
