# A step's new array showed while an array that it had replaced still served

- **Found by:** an independent test of Python's steps.
- **Showed:** a program saw the day's marker, and then read old values through its handle, or had a write acknowledged and lost.
- **Cause:** the catalog held an answer back only for the removals under the names that it showed.
- **Fix:** every name of one edit waits for all the arrays that the edit replaced, and so does `settle`.
- **Tests:** `xarray/old_handle_outlives_a_visible_step`, `Replacing.ShowsNoneOfItsNamesWhileTheOldArrayTakesWrites` and `Replacing.IsNotSettledWhileTheOldArrayTakesWrites`.
- **Cost:** a field in the catalog's format 6. If a group loses its majority just then, all those names wait for it.
