# IDs were handed out again after the catalog went back

**How it showed.** After `tarn recover --accept-loss`, a new array held another user's values
(`store/new_array_has_anothers_data`). Users' numbers, keys' generations and the map's version went back too. By
reading, restarted nodes would also drop replicas that had moved to them, and the simulator confirmed that.

**Cause.** All counted on from numbers in the catalog's own state. And a node dropped a replica on the map's word alone.

**Fix.** Each leader numbers from a random salt, since a key may be remembered by nobody but its holder. After a loss
the leader adopts the newest map that a node has, and leaps its version. A node drops a replica only once the group's
own leader confirms that it has left. Asking the data groups for their highest ID lost: it makes `create` wait for every
group, and does nothing for keys.

**Tests.** That case, `store.GoingBack`, and the simulator's drill in which the catalog goes back.

**Cost.** One more log entry before a new leader of the catalog serves. Nodes now parse the operator's requests twice, as
they did users'. The guarantee is by chance, and [weakest for users' numbers](../../docs/internals/catalog.md#going-back).

**Later.** [Forgotten blocks](catalog-forgot-blocks.md) are freed, and [forgotten nodes](accept-loss-left-groups-waiting.md) found again.
