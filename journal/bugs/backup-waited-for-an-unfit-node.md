# A backup gave work to a node that was set aside

- **Found by:** an independent check of clients' records against the promises.
- **Showed:** with one node's link at 25 Mbit/s, a backup of 0.4 s took 39 s. Every backup, prune and restore also waited 15 s for a node that was cut off or failing.
- **Cause:** the command asked only whether each node answered.
- **Fix:** it asks for each node's status, at the start and every 20 s, and uses an unfit node only after another has failed.
- **Tests:** `network/backup_waits_for_a_node_that_is_set_aside`.
- **Cost:** that request to each node. An order that is under way stays on its node.
