# A reading step lost its snapshot to its own user's writer

- **Found by:** an independent test of steps.
- **Showed:** `hangs/reading_step_fails_beside_a_writer`. Release 0.3.0 refused the writer instead.
- **Cause:** on a full disk, a writer took the snapshots of every reader of no higher class.
- **Fix:** it spares those of its own user and class. Other users' writes still take them, so no reader can stop those.
- **Tests:** the case. `growth/lower_class_takes_no_snapshot` expected the old rule, and now requires both the refusal and that another user's writer takes the snapshot.
- **Cost:** such a writer is refused for lack of disk until the reader ends.
- **Tried:** that rule alone. An independent test of it found two faults. A backup counted as the operator's reader, and failed the nightly job (`backups/backup_fails_the_operators_reserved_job`), so a backup now says what it is, and is not spared. And a writer that its own user's readers had stopped went on to take others' small snapshots in vain (`users/own_readers_make_a_writer_fail_anothers_step`), so users who keep less than such a reader are spared too.
