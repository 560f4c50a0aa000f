# The steps to keep a returned node's history erased it

**Showed** as `recovery/keeping_the_true_history_erases_it`. The node had been replaced while it was away.

**Found by** an independent test of the fixes for rollbacks.

**Cause.** The rolled-back history had a copy on the node's successor, so `--accept-loss` resumed from that. The returned replica saw a new epoch,
took itself for a disk that had been given up, and began again empty. That it was a proof was known only while its peers contradicted it. For the
same reason, a replica whose voters had all left the group was dropped without being compared with anything.

**Fix.** A replica logs that it is a proof, and is then never emptied, overwritten or dropped. In a group that has lost its majority,
`--accept-loss` first empties the replicas of the other history, and refuses while that could still resume. A replica that has not caught up compares
its log with its successors' before it is dropped. The replicas that a node starts with report a rollback once between them, so a late one doesn't
end the new keys again.

A second test found that a split since the rollback still erased the kept history, as the other history's children stayed. They are now emptied too,
and begin again from the kept parent. If one of them still serves, the command refuses and changes nothing.

**Tests.** That case, `recovery/keeping_the_true_history_after_a_split_erases_it`, and `store.Rollbacks`.

**Cost.** Version 5 of the log's records. A returned node frees a replaced replica a few seconds later.

**Options that lost.** Refusing until the operator empties the successor too would destroy the last replicas of sound groups.

**What stays.** A group that still has a majority keeps the later history, and the returned node keeps the other.
