# After an accepted loss, a block had neither its old value nor its new one

Case: `store/accept_loss_leaves_blocks_unreadable`.

**Cause.** A replica that applied an overwrite freed the old blob whether or not it held the new one.

**Fix.** It keeps its last whole version of the block until it holds the current one, also across a fold, a restart and a snapshot
from the leader. `tarn recover --accept-loss` has each leader find the blobs that no member holds, and put back the newest kept version. That is
logged as a fold, which needs no new kind of entry, and takes effect only if the block's blob is still the lost one. The command
names the arrays. A block with no earlier version stays unreadable, and is named too: zeros would be a wrong answer.

**Tests.** `blocks.LastWhole`, `store.Custody` (`AnAcceptedLoss...`, `ABlock...`, `NothingGoesBack...`),
`bugs.store.accept_loss_names_arrays`, and the case.

**Cost.** A lagging replica holds an old blob for each that it lacks. Saved states carry those versions in the existing list, with
an end of 0, which no earlier build wrote. A block that goes back keeps its stamp, so a program that ran throughout may go on seeing the
newer contents in its cache. Element writes that lay on the lost blob stay, on the earlier one, so the block may be a mixture that never existed,
as a tester (model) showed. They are kept since they are saved writes, and some may have been made after the group resumed. The command says so.

**What failed.** The kept versions were first pruned with `absl::erase_if`, whose test searched the same B-tree. AddressSanitizer
caught a read of a slot that had been given up.
