# A background user's deleted arrays failed a normal user's save

- **Found by:** an independent model tester, in [an earlier fix](full-disk-cost-others-deleted-arrays.md). No release had it.
- **Showed:** Ann's save failed for a full disk, of which Bob's deleted arrays held 40%. She could neither see nor free them.
- **Cause:** only the reserved class, or a user who kept less than they take, could have another's deleted arrays discarded.
- **Fix:** so can a save whose class is above the owner's highest. A spill still can't.
- **Test:** `users/background_users_deleted_arrays_fail_a_higher_save`.
- **Cost:** a normal user who fills a disk costs background users their deleted arrays.
