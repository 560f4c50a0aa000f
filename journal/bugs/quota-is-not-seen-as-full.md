# A used-up disk quota wedged the cluster

**Showed.** After arrays had filled the account's quota, some 2,500 element writes left the catalog with no leader. Reads, `tarn rm` and a
restart all failed until space was freed outside (`store/used_up_quota_wedges`). A disk with no inodes left did the same (`store/no_inodes_wedge_the_log`).

**Found by** a tester (model) of the operator's tools.

**Cause.** Every guard of the log's reserve went by `statvfs`, which shows the whole disk's free space whatever the quota.

**Fix.** A write that finds no room where 64 MiB are shown makes the disk count as full, so the usual guards apply. That ends when the reserve's file
could be whole and 16 MiB larger, which is tried once a second. A log that can't make a new segment goes on in its last one.
With no inodes no worker can start, so loops and large reads fail, and name the cause.

**Tests.** Those cases. The first uses a full tmpfs and a `statvfs` that shows more, as no file system with real quotas was at hand.

**Cost.** None until a write fails. Then, while under 16 MiB of the quota are free, a probe can fail a write of the user's other programs. A file system that can't allocate ahead has no reserve, as before.

**Tried.** Asking for the quota with `quotactl` lost: it does not work over NFS, where home folders often are.

The first probe was of 64 MiB. A tester (model) of the fix found that removing a small array then let no write through, and that the probe
failed other programs' writes. The case now removes a small array, and writes before any restart.
