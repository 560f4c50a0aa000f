# A move took a suspended program's snapshot

**Showed** as `recovery/paused_step_loses_snapshot_when_nodes_are_added`.

**Found by** an independent test that followed a lead from reading the code.

**Cause.** Only the program told nodes of its snapshot, so a node that got the group meanwhile dropped the old versions.

**Fix.** Whenever a replica starts or its voters change, its node copies their leases for the group, with their ages. It drops no version until it
has. A program that lets go of a snapshot tells the group's present nodes too.

**Tests.** That case.

**Cost.** One call to each voter at those times.
