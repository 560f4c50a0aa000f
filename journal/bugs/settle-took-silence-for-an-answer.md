# `settle` took missing evidence for an answer

- **Found by** reading, and an independent test of backups.
- **Showed:** "saved" for a step that a loss had parted, while the group that lost it was down. "Not saved" for a step that a restored array held. And a restored cluster skipped steps that a later loss had parted.
- **Cause:** two seconds of silence counted as yes, and so did the removal of any of the step's arrays. A "no" went by the record alone. A restore dropped names that had lapsed, and never said which groups had the others' receipts.
- **Fix:** a "yes" needs an answer from each group that should have a receipt, and a "no" from all groups. A whole restore keeps every name, and each restored record lists its arrays' groups.
- **Tests:** `steps/settle_says_saved_for_a_lost_step`, `settle_denies_a_restored_step` and `restored_step_is_skipped_after_a_loss`.
- **Cost:** settling a name fails while one of those groups has no majority.
- **A test that was wrong:** `StoreTest.ANamedCommitThatALossHasParted...` ended by expecting a "yes" beside a silent group. It now expects an error for the parted step, and a "yes" for one that never wrote that group.
