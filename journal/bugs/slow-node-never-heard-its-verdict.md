# A slow node could go on leading, as it never heard its verdict

- **Showed:** `faults.SlowNode.IsReplacedIfItStaysSlow` [failed once](../fault-tests.md#a-slow-node-that-was-not-replaced) on a busy machine. The node was set aside, but still
  led its groups and filled its link with probes.
- **Found by:** the fault test.
- **Cause:** unless it was a replica of the catalog, a node heard its verdict only in the reply to a report, which it gives up after 0.4 s of silence. That
  fits the failure, but is inferred: 17 runs beside 10 to 27 busy processes for each core did not repeat it.
- **Fix:** the judge also sends its view to each node that is set aside, in a message that needs no answer.
- **Tests:** `faults.SlowNode.GivesUpTheLeadThoughNoReply...`, which takes the verdict out of every reply.
- **Cost:** one message to each such node when the view changes.
- **Tried:** limiting the probes, and [waiting for late answers](late-answers-thrown-away.md). Both stay.
