# Edited addresses did not last, and `tarn top` missed added nodes

**Showed** as `operate/edited_address_fails_later` and `operate/top_misses_added_nodes`, which are the tests. **Found by** the review of 0.2.0.

**Cause.** The catalog keeps the addresses that members had at first, and they replaced the file's at the map's next change. `tarn top` read the map once.

**Fix.** The file's addresses win for the nodes that it lists, as a local cluster's ports did already. `tarn top` fetches the map when a node reports a newer one.

**Cost.** None. A copy of the file that doesn't list a node still has only the catalog's address for it.

**Tried.** Refusing an edited file would leave no way to renumber a network but to replace every node.
