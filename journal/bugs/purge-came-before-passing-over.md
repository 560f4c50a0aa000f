# One full disk hung loops while arrays were being removed

- **Found by:** an independent test of recorded requests.
- **Showed:** `hangs/one_full_disk_hangs_loops`.
- **Cause:** deleted arrays were purged before the recovery machine heard of the fault, so the node was never passed over and no try was counted.
- **Fix:** the machine asks for a purge where it would otherwise fail, at most 16 times.
- **Tests:** the case.
- **Cost:** if all disks are full, a step is replayed a few times before the purge.
