# Replacing one folder of a stopped cluster needed an operator

**Showed** as `tarn up` failing in the cases that use `_full_disk.py`. No release has the bug.

**Found by** an independent review of [the fix](empty-disk-vouched-for-a-rollback.md) that caused it.

**Cause.** Two restarted voters beside an empty one could not show that neither was rolled back.

**Fix.** [Seals](../seals.md).

**Tests.** Those cases, which stop the whole cluster again, and `store.Seals`.

**Cost.** One sync when a node stops and one when it starts, eight bytes in each bundle of messages, and version 5 of the log's records.
