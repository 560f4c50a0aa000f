# A named step can tell of a loss that never was

- **Showed:** 60 to 81 times in 25 s, with five programs that ran steps of the same names while a sixth removed and made their array. The step writes nothing.
- **Found by:** a tester (model) of the check of `settle`'s receipts.
- **Cause:** by reading, the step meets a receipt in a group that has yet to drop the array, when its name has already lapsed. `explain_receipt` takes that for a lost record.
- **Fix:** only a group that has gone back can have lost a record. Otherwise the step says that the array was removed.
- **Tests:** `loops/step_tells_of_a_loss_that_never_was`.
- **Cost:** once the name's group has had a loss, the same race still gives the message about a loss.
- **Tried:** on paper, skipping the step unless its name's group has gone back. A mistake there would skip a parted step in silence, and it had no independent check.
