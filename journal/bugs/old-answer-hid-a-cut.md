# An answer from before a cut hid it for 5 s

- **Showed:** where a program's large packets to one node were lost, about one loop in ten waited 9 s, and the others 3.3.
- **Found by:** reading the code, and then a trace of such a run.
- **Cause:** the way back still worked, so a reply to an earlier call could come after the node had been found silent. That ended the silence, and
  no new one could begin until the stuck ping had timed out, 5 s later.
- **Fix:** while a ping is unanswered, another answer only starts the wait again. A shortcut no longer [waits for TCP](shortcuts-waited-for-tcp.md) either.
- **Tests:** `net.Reachability.AnAnswerFromBeforeACut...`, and `faults.Fault/LastingBadLink`.
- **Cost:** none known.
- **Tried:** nothing else.
