# `tarn down` missed nodes that were still starting

- **Showed:** after an interrupted `tarn up`, `tarn down` stopped two nodes of five and succeeded.
- **Found by:** a tester (model) of the operator's tools.
- **Cause:** a node was known only once it had locked its folder, and the lock of `tarn up` ended with that.
- **Fix:** `tarn up` locks each node's log before it starts the node, which inherits the lock. `tarn down` waits for such a node to have a name, and then stops it.
- **Tests:** `operate/down_misses_starting_nodes`.
- **Cost:** none.
- **Tried:** nothing else.
