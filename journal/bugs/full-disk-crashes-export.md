# An export that ran out of room crashed at exit

- **Showed:** `files/full_disk_crashes_export`.
- **Cause:** HDF5 1.10 frees a file that it fails to close but keeps its identifier, and its exit handler closes it again.
- **Fix:** the library takes over that handler when it is loaded, and skips it after such a failure. No public call drops the identifier.
- **Tests:** the case, and `test_a_full_disk_fails_an_export_cleanly`.
- **Cost:** after such a failure, HDF5 files that the program itself left open are not closed for it.
