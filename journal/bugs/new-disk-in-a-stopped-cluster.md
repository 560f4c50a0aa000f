# Replacing one folder of a stopped cluster needed an operator

**Showed** as `tarn up` failing in the cases that use `_full_disk.py`. No release has the bug.

**Found by** an independent review of [the fix](empty-disk-vouched-for-a-rollback.md) that caused it.

**Cause.** Two restarted voters beside an empty one could not show that neither was rolled back.

**Fix.** [Seals](../seals.md). They were later dropped with their tests, so the operator is needed again.

**A first form was wrong.** An independent test found that a running node showed its old seal to an emptied peer, which matched it with a rolled-back
one's and lost writes. The seal now goes at any peer's second start. That test also found that a start without the third node used the seals up, so
replicas whose seals agree now seal again.

**Tests.** Those cases, which stop the whole cluster again, and `store.Seals`.

**Cost.** One sync when a node stops and one when it starts, eight bytes in each bundle of messages, and version 5 of the log's records.
