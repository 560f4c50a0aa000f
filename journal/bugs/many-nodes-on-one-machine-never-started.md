# A thousand nodes of `tarn node` on one machine did not start

- **Showed:** of 1,000 nodes in 20 network namespaces, three had begun to serve after two minutes, with all 32 cores busy. Release 0.2.0 starts them in seconds.
- **Found by:** the authors' run of the nightly job in those namespaces.
- **Cause:** [the search for other nodes' keys](sibling-node-readable.md) parsed the `cluster.toml` of each running node, though all had the same one. That made a million parses of a file of 1,000 nodes.
  `tarn up` makes no such search, so the suite's large clusters did not show it.
- **Fix:** a search reads each file once. All 1,000 then began to serve within 45 s.
- **Tests:** `node.NeighboursTest.AClusterFileThatNodesShareIsReadOnce`.
- **Cost:** none. Each node still looks through the machine's processes every 2 s.
- **Tried:** nothing else.
