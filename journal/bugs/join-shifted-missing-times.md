# A join shifted NaT as if it were a time

- **Showed:** the least int64, in an auxiliary time of files with different origins, became another number. The files were made by hand, in the form that newer xarray is reported to write.
- **Found by:** a tester (model) of the clients.
- **Cause:** every number was converted to the first file's units.
- **Fix:** that one is left alone, or becomes NaN if the times become floats.
- **Tests:** `files/join_shifts_missing_times`.
- **Cost:** none.
- **Tried:** nothing else.
