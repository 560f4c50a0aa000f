# The history of runs stayed on nodes that were replaced

- **Found by:** an independent model tester.
- **Showed:** `operate/run_history_is_lost_when_nodes_are_replaced`. After the catalog's three nodes had been replaced in turn, `tarn history` listed nothing.
- **Cause:** records are files on the nodes that held the catalog at the time, and didn't move with it.
- **Fix:** a node that joins the catalog, or holds it and starts with no records, fetches those of the others in the background.
- **Test:** that case.
- **Cost:** up to 64 MiB from each of the others, once. Nodes may now read each other's records.
- **What stays:** `tarn drain` doesn't wait for that, which takes seconds, and a node that restarts meanwhile doesn't go on with it.
