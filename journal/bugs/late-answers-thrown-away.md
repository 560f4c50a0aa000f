# A node whose answers were late counted as silent for ever

- **Showed:** with a round trip of 0.5 s, calls to one node failed after 30 s, and it kept the lead (`network/late_link_keeps_the_lead`).
- **Found by:** the review of 0.2.0.
- **Cause:** a ping was given up together with its call, after 0.4 s, so nobody learned that the node did answer. The node's own calls to the
  catalog failed in the same way, so it never heard that it was set aside.
- **Fix:** a ping waits 6 s. A late one lengthens the patience with that node, by 2 s at most. A program's first connection is given 6 s.
- **Tests:** the case.
- **Cost:** a node that was late, and then fails before it has answered promptly, is found up to 2 s later. A program that starts while all
  nodes are paused fails after 6 s, not 2.
- **Tried:** nothing else.
