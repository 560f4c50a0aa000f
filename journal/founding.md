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

## Keeping two foundings apart

A copy of the order can found a cluster again, and 0.3.0 did so with none. These things keep two foundings apart, in whatever order the real folders return:

- Every message between hosts names its founding, as do the catalog's probes and questions about rights. Those of
  another are ignored, so no log or map is ever mixed.
- The five nodes with the lowest IDs are *witnesses*. Each node greets them when it starts, and they greet
  every node. A node that hears of another founding serves no request and sends nothing, and tells the witnesses and
  the catalog's first nodes. It changes nothing on its disk meanwhile, and `tarn status` says why it waits.
- A node also greets any witness that one of its groups misses. So founders whose `cluster.toml` is from before
  nodes were added hear from those within about a second, and don't serve while one is of another founding.
- Nodes serve only the arrays that their own catalog created. A program that ran through
  the change gets errors, and not zeros.

A store that has a log, and neither mark nor label, is of release 0.2.0 or earlier. All such stores get the identity 1. That needs no
agreement, so a crash or an absent node can't disturb an upgrade. But the store may be another cluster's, so its node first
compares the ends of its logs with their other voters (`kinship.hpp`).

| what it finds | result |
|---|---|
| most voters of a group have other entries in the same places, or an identity of their own | it stays out, and tells them that it has no replicas, so that they resume without it |
| some voter contradicts it and none agrees, or most lack what it takes for committed | it stays out, and the group waits for the operator |
| some node has the same entry and contradicts none, or all have answered, or `tarn recover` vouches for it | it is marked, and takes part |

A store with no mark whose label names another node or cluster is treated as in the first row.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/replication](../docs/internals/replication.md).

### Founding

A node records its identity and progress in its *mark*, the name of an empty file `founding.*`. It saves each stage
before it acts on it, so a first start can be interrupted anywhere. A node that later starts on an empty folder joins as
one that has lost its disk.

A copy of the order could still found a second cluster. So every message between replicas names its founding, and a node
that hears of another founding stops serving and leaves its disk unchanged.

Stores from release 0.2.0 or earlier have no mark. They get the identity 1, once their logs are found to agree with
their peers'.
