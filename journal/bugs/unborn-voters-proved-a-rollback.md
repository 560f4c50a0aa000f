# Vouching for voters that had yet to bear a child proved a rollback that never was

- **Found by:** the simulator, in three of 20,000 seeds. No release has the bug.
- **Showed:** at b01ee791, seed 9037 left a child recovering for good, and seed 14826 put every array in doubt with no loss.
- **Cause:** one voter had borne the child, and the power failed before the other two did. Those made empty, intact replicas when it called. `tarn recover`
  made both trusted, so they were a majority that had caught up with an empty log. They refused their own births, and the first voter's log passed for a lost history.
- **Fix:** the operator's word makes a replica trusted only if its log names the group's voters.
- **Cost:** such a replica waits for its parent to resume.
- **Tests:** `store.Splitting.VouchingForVotersThatHaveYetToBearTheChildrenLosesNothing`.
