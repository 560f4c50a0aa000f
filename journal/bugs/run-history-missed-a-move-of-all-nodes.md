# The history of runs missed a move of all the catalog's nodes

- **Found by:** an independent model tester, in [an earlier fix](run-history-stayed-on-replaced-nodes.md).
- **Showed:** after `tarn drain 0 1 2`, `tarn history` listed nothing.
- **Cause:** the catalog moved in one step, and its new nodes asked only each other for records.
- **Fix:** a newcomer fetches from all holders as the move begins, and again at its end.
- **Test:** `operate/run_history_is_lost_when_nodes_are_drained_together`.
- **Cost:** records are fetched twice, from up to five nodes.
- **Left then:** the move didn't wait for the records. On a busy machine, a drain of 2 s passed on all of 150 runs, but only about 125 of 2,500, so the newest now go first. The rest stayed in the old nodes' folders.
  [It now waits](drain-outran-the-history.md).
