# An accepted loss gave rights back in silence, and can forget an added node (open in part)

- **Showed:** after the catalog went back, a user read an array that was no longer shared with him. In a second case the catalog forgot an added node, which was running, and a revoked key worked again.
- **Found by:** a tester (model).
- **Cause:** shares are in the catalog's log, and go back with it. Members and keys are taken from the newest map, but `Replica::gather_maps` asks only the nodes of the leader's own file and old map.
- **Fix:** none for either. The command and the manual say to repeat recent `tarn share --stop` and `tarn user revoke`, and the manual says to start nodes with the current `cluster.toml`, which avoids the second.
- **Tests:** `store/accept_loss_tells_what_the_catalog_lost`, and `operate/accept_loss_forgets_a_node`, which is expected to fail.
- **Cost:** none.
- **Tried:** only on paper. To drop all shares needs some node that heard of the lost change, and stops everyone else's jobs. `ForceRecovery` could carry the command's newest map to the nodes.
  That looks right, but changes the store's recovery, and so needs the long simulation.
