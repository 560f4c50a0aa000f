# Added nodes serve while they are out of touch with rolled-back founders

This is open, and no design can end it.

- **Found by:** a reading of [the fix for forgotten nodes](rollback-beside-added-nodes-stops-a-group.md), and then shown on real nodes.
- **Shows:** `recovery/added_nodes_serve_beside_rolled_back_founders`, which is expected to fail. Nodes 3 and 4 have replaced 0 and 1. Nodes 0 to 2 are
  rolled back in place, and save a write. Nodes 3 and 4 then give the old value, and take writes.

## Why it can't be fixed

| side | what it sees | an ordinary history that looks the same | what is promised there |
|---|---|---|---|
| 3 and 4 | their own disks, and silence from 2 | node 2 is down | they serve |
| 0 to 2 | the disks of an orderly stop, and no other node | the cluster restarts, and never grew | they serve |

No message passes between the sides, so each acts as in its ordinary history, and both serve. Each side has a majority of its own catalog, so
asking the catalog changes nothing. The rollback needs a sign, which [adoption](../copies.md) gives.

| way to narrow it | why not |
|---|---|
| A data group takes writes only while it has lately heard from the catalog. | It helps only if most of the catalog stayed on the founders, and only after a timer. Every election of the catalog could then stop all writes. It was not built. |
| A node stores that it is forgotten. | It must have been in touch to learn that. After a restart it learns it again from the first founder that it asks for a report. It was not built. |
