# A program lost a cluster whose nodes had all been replaced

- **Showed:** calls waited 30 s for nodes that were long gone, and so did all later ones (`store/idle_program_loses_the_cluster`,
  `store/new_program_gets_the_first_map`, and seeds 26064, 117772 and 170936 of the simulator). The same followed when every node had got a new address (`network/program_follows_new_addresses`).
- **Found by:** the review of 0.2.0, the simulator's sweep, and a tester (model).
- **Cause:** a client asked only the members of its own map for a newer one. That map was old if the program had been idle, or if it came from a
  node that had just started. It also kept the addresses that the file had at its start.
- **Fix:** it also asks the nodes of `cluster.toml` that are newer than its map, and reads the file again when a node is silent, for its addresses too. So it finds the
  cluster whenever a new program would.
- **Tests:** the three cases.
- **Cost:** during a fault, a program reads its `cluster.toml` once a second.
- **Tried:** nothing else. Polling while idle would not help a program that was suspended.
