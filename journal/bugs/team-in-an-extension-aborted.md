# An OpenMP team in an extension aborted the program

- **Found by:** an independent test of the loop engine.
- **Showed:** all threads but the first were told that the handle from `tarn::extend` was dead, inside a region that no exception can leave.
- **Cause:** the handle is private to a thread, and a team was given that thread's step but not its identity.
- **Fix:** a team in a step acts for its first thread.
- **Test:** `engine/openmp_team_in_extension_aborts`.
- **Cost:** none.
