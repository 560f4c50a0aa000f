# A backup failed beside a job that kept replacing an array

- **Found by:** an independent test of backups.
- **Showed:** "none of 20 snapshots lasted until it was saved", if an array was replaced more often than the nodes could save it.
- **Cause:** dropping an array ended every snapshot of it, so each pass lost the array that it was saving.
- **Fix:** each replica keeps a backup's versions of a dropped array until that backup ends. No other reader can see them.
- **Tests:** `backups/array_is_replaced_faster_than_it_is_saved` and `Serving.OnlyABackupReadsADroppedArrayAndOnlyUntilItEnds`.
- **Cost:** an array that is removed during a backup frees its space only afterwards, unless a full disk takes the backup's snapshot.
- **Tried:** holding edits back during later passes. Each waits for 3 s at most, which is too short for a large array, and a longer wait would stall the job.
  At first the backup went on giving way to reserved programs while it held such an array, and took over 400 s in
  `backups/backup_fails_beside_a_reserved_job`. A group that meets one now stops giving way.
- **Left:** an independent test found that a backup goes on giving way if the removed array is one that it need not read. That costs only time and space.
