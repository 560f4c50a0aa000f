# `tarn status` hid nodes that a restore had forgotten

**Showed** as `store/status_omits_forgotten_nodes`. Such a node was left out though it ran. If it held no replica yet, it was shown as a member that is `up`.

**Found by** reading, and the second form by that case.

**Cause.** The command listed the members of the map with the highest version, which could be the forgotten node's own.

**Fix.** It takes no map from a node that the catalog's leader doesn't list. It names those that are no members and answer, or run on a folder beside `cluster.toml`.

**Tests.** That case, and `store/up_waits_for_a_forgotten_node` for the wait below.

**Cost.** One more request, while some node's map is ahead of the leader's. A node on another machine that `cluster.toml` no longer lists can't be found.

**Tried.** At first this let `tarn up` return before such nodes had been refused. A program then took their map, and `store/add_after_a_restore` failed once under load.
`tarn up` now waits while a non-member serves replicas by a higher map, and names it if that lasts. With starved cores, it had returned early in 4 runs of 20, and now did in none.
