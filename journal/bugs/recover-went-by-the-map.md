# `tarn recover` could not resume a group that had moved

**How it showed.** After a power cut in mid-move it left a group waiting (`store/recover_in_mid_move`). With
`--accept-loss` it could not resume a group on nodes that had been added (`store/accept_loss_after_a_move`).

**Cause.** It took a group's voters from the map. And an emptied node made a replica only from the first map or for a
leader, so with no leader it had none to force.

**Fix.** The command takes the voters from the group's most up-to-date log. A node makes a damaged replica when a peer
asks for its report or its vote as a voter's, unless it has dropped that group.

**Tests.** The second case. `cli.Survey` stands in for the first, which has to kill the nodes at the right moment. And `replication.Recovery.TwoEmptyDisksAreNotTakenForANewGroup`, whose nodes are no longer told
of their groups after a restart.

**Cost.** None.
