# Answers on one connection hid that another was stuck

- **Showed:** where a node's large packets to a program were lost, the program's calls sometimes waited 30 s, and failed with "node 0 is not answering".
  `faults.Fault/LastingBadLink.StopsNoCaller/LargePacketsLostToCallers` failed in 3 of 60 runs on a crowded machine, and took over 30 s in two more.
- **Found by:** the gate, and then a trace of every frame in the runs that failed.
- **Cause:** the program's control connection was stuck behind a large reply. Its bulk connection had carried only small ones, and still worked. Any reply counted as
  proof that the node could be reached, and the record of the run brought one each second. That ended each silence just before the detour would have been taken.
  The fault was as old as detours. It needed a steady trickle on the bulk lane, which programs have had only since their runs are recorded.
- **Fix:** what is awaited on the control lane is counted apart, and only that lane ends the wait. Replies on other lanes still excuse a late ping, but for 2 s at most.
  The reverse was covered already: a call that waits sends a large ping, which stops the control connection too.
- **Tests:** `faults.Ways/StuckLane`, for programs and nodes, requests and replies, and either lane. Its four cases on the control lane never ended before, and take 2.4 s.
- **Cost:** a ping every 0.6 s to a peer that owes a reply on the control lane and sends only on others.
- **Tried:** only reasoned about: letting no bulk reply count at all. A ping that queued for 0.4 s on a full link would then start a search for detours.
  The first suspects were two recent changes to links, which had nothing to do with it.
