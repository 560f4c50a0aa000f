# A retry ran the program's function twice

- **Showed:** beside a writer, a function of `apply_ufunc` that added in place counted twice.
- **Found by:** an independent test of the fixes, before any release.
- **Cause:** every operation was run again after a conflict.
- **Fix:** one that is given a function of the program's raises `Conflict` instead.
- **Tests:** `xarray/retried_operation_runs_users_function_twice`.
- **Cost:** such an operation can fail beside a writer, if it reads twice.
