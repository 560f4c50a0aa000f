# Without a majority, `tarn.save` waited 30 s for each variable

- **Showed:** a `Dataset` of 12 variables had not failed 130 s after two of three nodes were killed. After the first fix, a failed loop was still followed by one wait of 30 s.
- **Found by:** a tester (model) of the promises.
- **Cause:** on the way out, each hidden array and each set of large coordinates was removed by a call that waited its own deadline.
- **Fix:** such removals all go through `tidy_up`, which skips those that follow within 2 s of one that failed after a long wait. While an error is being thrown, it first pings the catalog's nodes, and skips the removal if most are silent.
- **Tests:** `python/failed_save_waits_for_each_variable` and `python/failed_save_waits_once_more`.
- **Cost:** what is skipped stays until the cluster removes it, as if the program had been killed.
- **Tried:** on paper, to remove them on another thread. A program that exits would leave them behind even with no fault.
