# An accepted loss forgot an added node, and revived a revoked key

**Showed** as `operate/accept_loss_forgets_an_added_node`. A node was added and a key revoked while one replica of the catalog was down, and the other two then lost their disks. The added
node ran and knew of both, yet after `tarn recover --accept-loss` it was no member and the key worked.

**Found by** a tester (model).

**Cause.** The catalog's new leader asked for maps only the nodes of its own `cluster.toml` and old map. The command had seen the newer map, and passed it to nobody.

**Fix.** While the catalog has no leader, `ForceRecovery` carries the newest map of the command's survey, and a node takes it before it recovers. What no remaining disk knew of is still
undone, so the command says to repeat recent revocations.

**Tests.** That case.

**Cost.** None without a loss. A node that neither the operator's file nor any map of those in it lists is still not asked.

**Tried.** Nothing else. The survey's own map would not do, as it takes addresses and later nodes from the operator's file.
