# A thousand nodes of `tarn node` on one machine did not start

- **Showed:** of 1,000 nodes in 20 network namespaces, three had begun to serve after two minutes, with all 32 cores busy. In the fault test, 588 had after five.
- **Found by:** the authors' runs at that size. `tarn up` starts its nodes in another way, so the suite's large clusters did not show it.
- **Cause:** work that grows with the square of the nodes kept the rest from starting.
  - [The search for other nodes' keys](sibling-node-readable.md) parsed the `cluster.toml` of each running node, and went through all processes every 2 s.
  - Until a new cluster had all its nodes, each greeted others five times a second. Every greeting of an absent node set relays looking for a way to it.
- **Fix:** a search reads each file once. A node with `--one-user` and no `--allow-read` makes none until another user's worker starts. In a cluster of over 64 nodes, one that waits greets every 2 s.
  Sixty nodes of 1,000 then took 3.1 cores while they waited, where they took 5.7, and 2.0 to 2.3 in release 0.2.0.
- **Tests:** `node.ManyNeighbours`, `operate/one_user_node_hides_neighbours` and `store.Founding.ALargeClusterWaitsQuietlyForItsLastNode`.
- **Cost:** in a large cluster, a greeting that is lost delays a node's start by 2 s. If such a node runs other users' programs after all, a node under `/usr` is hidden from them up to 2 s late,
  and one that ran and stopped before they came only if the search at start found it. Nodes of `tarn up` make no search at all.
- **Tried:** only reading each file once. That did for the namespaces, but the fault test gives each node a file of its own.
  Putting the search off on every node of `--one-user`: a tester (model) showed that a new node under its `--allow-read` then could not start, and that a stopped one could be read.
