# A cancelled program went on after the nodes had restarted

- **Found by:** an independent test of calls.
- **Showed:** `hangs/cancelled_program_goes_on`. By reading, it also went on if its next loop used other nodes, or if it had replaced its workers, and so its ID, without hearing.
- **Cause:** a resting program hears of its cancellation only when it next asks, and only the nodes that had a worker knew of it, in memory.
- **Fix:** every node that answers keeps it on disk. A program names its last 16 IDs when it starts a worker.
- **Tests:** the case, and `RequestsTest.ACancellationOutlastsAChangeOfId`.
- **Cost:** a new file in each node's folder, and up to 128 more bytes in the request for a worker.
- **Tried:** on paper, to tell the program at once. A paused program would miss that.
- **Open:** a node that was down at the time doesn't know, so work that needs only that node goes on (`hangs/cancelled_program_goes_on_at_a_node_that_was_down`). An independent test of the fix found that. A program could ask a majority of the catalog's nodes before it starts workers again. That has not been tried.
