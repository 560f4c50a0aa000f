# A node's old machine woke after the node was started elsewhere

**Showed.** Beside a cut, each process made a majority with one peer, and 1,684 increments of 5,152 got a ticket that was given twice.

**Found by** a tester (model) of the core.

**Cause.** Recovery takes the earlier incarnation for dead, and only queries and reports named one.

**Fix.** Every message between replicas names its sender's incarnation. A replica hears only the one that it last exchanged a report with. Any other recovers
again, and so needs the same peers as after a restart.

**Tests.** `replication.FiveCores.AProcessThatWakes...`, and `network/old_machine_wakes`.

**Cost.** 8 bytes in each message. A very late query of a dead process can make its successor recover once more.

**Tried.** Ending the older process lost, as nothing tells which is older. A peer that restarts hears whichever process its address leads to, and an old process's copy of an
upload still counts until repair makes another. So the manual also says to stop the old one.
