# An emptied node never rejoined if its `cluster.toml` listed no other member

**Showed.** Nodes on real machines keep their first file. Once its other nodes had all left, a node whose disk was replaced stayed `failing`, and its groups stayed on two replicas.

**Found by** a tester (model) of the operator's commands.

**Cause.** A blank store learns its founding from a greeting, and greeted only the nodes of its file. The others greet only witnesses.

**Fix.** It also greets any other node whose message finds its door shut. The catalog probes every member, so there always is one.

**Test.** `store.Founding.AnEmptiedNodeRejoins...`.

**Cost.** None.

**Tried.** Having voters greet those that they miss lost: a node that has been repaired away from is in no group.
