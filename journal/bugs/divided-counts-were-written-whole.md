# `days /= 30` was written to a file as integers

- **Showed:** 0.1, 0.4 and 0.7 became 0, 0 and 1 in `to_netcdf`.
- **Found by:** a tester (model) of the clients.
- **Cause:** the variable's encoding held the stored type, and an operator in place keeps the encoding.
- **Fix:** an array that is opened for computing has no type in its encoding.
- **Tests:** `python/divided_counts_are_written_whole`.
- **Cost:** none.
- **Tried:** nothing else.
