# One founding for the whole cluster

[The protocol](../docs/internals/replication.md#founding) gives a cluster one identity, agreed by all its nodes while
they are blank, and kept in each store as the name of an empty file.

| option that lost | why |
|---|---|
| an identity for each group, chosen by its first leader | three emptied nodes can't know that the group existed, so they would still found it and serve zeros |
| recording in the catalog which groups were founded | the catalog needs the same guard itself, and a crash between the record and the group's first save looks like a loss |
| `tarn init` writes the identity into `cluster.toml` | empty folders would get the same identity as the real ones |
| founding by a majority of the nodes | the absent ones may be the ones that remember |
| a node that meets another founding exits | it can't know which is the real one, and the real folders come back one at a time |
| a random identity for stores that have no mark | it needs agreement, which a crash or an absent node can split. A constant needs none, but can't tell two such stores of different clusters apart |

Founding also takes [a one-time order](copies.md).

Every node greeting every other would cost a million messages at 1,000 nodes, so five witnesses decide which founding serves.
