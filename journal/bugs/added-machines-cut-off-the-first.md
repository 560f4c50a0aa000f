# Adding machines to a cluster of one made its nodes call themselves cut off

- **Found by:** an independent test of upgrades.
- **Showed:** `hangs/adding_machines_to_one_stops_loops`.
- **Cause:** peers on a node's own machine didn't count, and machines that had never run counted as lost.
- **Fix:** they count until the node has heard another machine.
- **Tests:** the case.
- **Cost:** several nodes that start on a machine which is cut off don't say so. Programs find it out by their calls.
