# A right outlived its removal

| showed as | cause | fix | test |
|---|---|---|---|
| `operate/unshared_lock_stays` | a lock's renewals were not checked | the gate looks up what the lock holds, and drops its renewal | `LoweredRights` |
| `operate/unshare_misses_cut_nodes` | nobody asked whether the nodes had heard | sharing and revoking fail unless each group has a leader and a majority that confirm | the case, `LoweredRights` |
| `operate/unshare_breaks_other_loops` | a snapshot covers every open array | it leaves out those that are refused, and a loop that uses one gets the refusal | the case |
| `operate/right_given_back_fails_other_loops`, found by a tester (model) of the core | the refusal was passed on if no array was refused when each was tried | the snapshot is tried again, up to 20 times | the case |
| `operate/cancel_is_forgotten` | one node remembered it, in memory | every node is told, and the program remembers | the case, `RequestsTest` |
| a node that restarted alone took a revoked key | it went by the map on its own disk | it takes no user's key until it has heard from the catalog | `Rights.NorDoesItGoByTheMapOnItsOwnDisk` |
| a revoked key's workers stayed in a large cluster | only a closing connection ended them, and most nodes have none | a new map ends them | `RequestsTest`, `operate/grid_revokes_workers` |

The first case gave way to its test, as it depended on timing.

Release 0.3.0 only warned of nodes that had not confirmed: the command exited with 0, and 8 of 40 later writes were saved. To wait for every node would let one dead machine of 400 block every revocation.
A majority is not enough by itself, as the third replica may be elected later with its old cache. So a new leader first compares its map with its voters'.

Letting cached rights expire would stop a cut-off node from granting them. It lost because every shared array would then fail while the catalog has no majority.

**Cost.** A restarted node serves no user while the catalog has no majority. While a program has an array open that it may no longer read, each of its snapshots first tries every open array.
