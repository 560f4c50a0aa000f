# A predecessor's late query shut a replica out for good

- **Showed:** at seed 137902 of the simulator, the only one in 200,000. A replica on an emptied disk stayed `recovering`, and it and its leader exchanged messages without a pause.
- **Found by:** the simulator.
- **Cause:** the leader heard the replica's query, and then a late one from [the process before it](two-processes-of-one-node.md), which displaced it. The leader's answer was lost.
  So the replica took each refusal for a sign that it had yet to introduce itself, and sent another query, which was refused too.
- **Fix:** the refusal of a query says so, and the replica then recovers under a new incarnation, as after a restart.
- **Tests:** `replication.FiveCores.AReplicaIsHeardThoughItsPredecessorsQueryCameLate`.
- **Cost:** one more field in a message.
- **Tried:** nothing else.
