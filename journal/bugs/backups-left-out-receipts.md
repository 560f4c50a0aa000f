# A named step was saved twice after a restore

- **Showed:** a job's arrays were removed and undeleted, either before a backup or after its restore. On the restored cluster the job's first step was saved again.
  With no backup in between, it is refused.
- **Cause:** a removal makes a step's name lapse, so only the array's receipts tell that it holds the step. Backups left those out.
- **Fix:** the manifest has each array's receipts as of the snapshot. A restore gives them to each of the array's groups, unless it has `--as`.
- **Test:** `test_no_step_is_saved_twice_in_undeleted_arrays` in `backup.test_operating`. All three cases failed without the fix.
- **Likewise:** a step that had lost writes in an accepted loss was skipped after a restore, and not refused. Keeping which receipts are whole was not enough, as a lost one is simply absent. A backup now asks the groups, and keeps such a step's receipts without its name (`store/named_step_parted_by_a_loss`).
- **Cost:** each group of a restored array keeps a receipt for every step that wrote the array, and not only for those that wrote that group.
- **On paper:** pointing lapsed names at the undeleted array. They are forgotten after a week, and may have been taken again.
- **Later:** copies, tags and arrays restored with `--as` [got receipts too](named-step-reran-on-a-copy.md).
