# Changes of leader put a rebuild off for ever

**Showed** as `recovery/restarts_put_off_a_rebuild`, and once among 1,000 nodes.

**Found by** that run, and an independent test of the known issues.

**Cause.** Each leader of the catalog counted absences from zero.

**Fix.** Probes tell every node how long each absence has lasted. A new leader counts on from the freshest account, for the nodes that it finds unfit
too.

**Tests.** That case.

**Cost.** One more round of probes when a node fails or returns. No stored format changes.

**Options that lost.** Counting on the catalog's replicas alone would lose the count when those restart in turn.
