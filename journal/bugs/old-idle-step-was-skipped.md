# A step of 0.6.0 that wrote nothing was skipped on new data

- **Found by:** a test, the counting job, at seed 104.
- **Cause:** 0.6.0 recorded neither which steps wrote nothing, nor what those read.
- **Fix:** a step whose age lies in no array's span is taken to be idle. At the upgrade, or a restore of an old backup, such a step is taken to have read every array that was there.
  It is skipped until one of those that its user can read is replaced. The error's two commands then run it again, or accept it for good.
- **A wrong guess:** that such a step can always be run again. A tester's job swapped its arrays, so its spans started anew each day, and the advice made its days count twice.
  Where a ledger shows a name that was given up, only the steps after all spans now count, and the error no longer claims that the step wrote nothing.
- **What stays:** [an idle step between two that wrote one array](../what-a-ledger-cannot-know.md#idle-steps-of-060), and an input that was replaced before the upgrade.
- **Test:** `steps/old_idle_step_is_skipped_on_new_data`.
- **Cost:** if there is such a step, the catalog keeps a second list of the old arrays' names. Its job may be refused once, over an array that it never read.
