# A thousand nodes of `tarn node` on one machine did not start

- **Showed:** of 1,000 nodes in 20 network namespaces, three had begun to serve after two minutes, with all 32 cores busy. In the fault test, 588 had after five.
- **Found by:** the authors' runs at that size. `tarn up` starts its nodes in another way, so the suite's large clusters did not show it.
- **Cause:** work that grows with the square of the nodes kept the rest from starting.
  - [The search for other nodes' keys](sibling-node-readable.md) parsed the `cluster.toml` of each running node, and went through all processes every 2 s.
  - Until a new cluster had all its nodes, each greeted others five times a second. Every greeting of an absent node set relays looking for a way to it.
- **Fix:** a search reads each file once. A node of `--one-user` makes none until another user's worker starts. In a cluster of over 64 nodes, one that waits greets every 2 s.
  Sixty nodes of 1,000 then took 3.1 cores while they waited, where they took 5.7, and 2.0 to 2.3 in release 0.2.0.
- **Tests:** `node.ManyNeighbours` and `store.Founding.ALargeClusterWaitsQuietlyForItsLastNode`.
- **Cost:** in a large cluster, a greeting that is lost delays a node's start by 2 s. A node of `--one-user` doesn't learn of neighbours that ran and stopped before its first other user came, unless its search at start finds them.
- **Tried:** only reading each file once. That did for the namespaces, but the fault test gives each node a file of its own.
