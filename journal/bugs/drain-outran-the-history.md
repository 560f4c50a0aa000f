# A drain outran the history of runs

- **Found by:** an independent model tester, in [an earlier fix](run-history-missed-a-move-of-all-nodes.md).
- **Showed:** after all the catalog's nodes were drained at once, `tarn history` lacked the older runs.
- **Cause:** the new nodes fetched the records beside the move, which didn't wait for them.
- **Fix:** a newcomer gets no vote while it is still fetching from a node that is being drained, just as for a group's blobs. A fetch also goes on after a broken connection, or a restart of the newcomer.
- **Test:** `operate/drain_outruns_the_history_of_runs`. A tester found that the first form stopped waiting if the peers restarted: `restart_in_a_drain_loses_the_history_of_runs`.
- **Cost:** the drain takes as long as the copy. It doesn't wait for a peer that is down as the move begins, or for over 30 s for one record, so a dying disk can't keep the catalog short of a replica.
