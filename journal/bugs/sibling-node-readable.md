# A worker could read another node's folder

**Showed as** `operate/sibling_node_readable`, with several nodes of one account under `--allow-read` or `/usr`.

**Cause.** Each node hid only its own folder.

**Fix.** A node also hides the folders beside its own that have a node's mark, and the folders and keys of the account's running nodes, which it looks up in
`/proc` every two seconds and before it starts a user's worker. Without that second look the case failed now and then. It keeps links to them, for when they are down, and ends workers that started before it knew.

Searching all readable trees for marks lost, as they may be whole file systems. Refusing such a folder would stop nodes that are safe today.

**Tests.** The case and `NeighboursTest`. **Cost.** One pass over `/proc` every two seconds and for each user's worker, except under `tarn up`.

**Since.** That [missed nodes](far-node-readable.md), and has [given way](../worker-confinement.md#hiding-other-nodes) to judging each open.
