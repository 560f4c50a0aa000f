# Programs that ran through an accepted loss kept the lost state

**Showed.** An open step overwrote a write that was saved after the recovery (`store/step_open_during_accepted_loss`). Loops went
on reading blocks that had been put back (`store/loops_keep_a_lost_version`).

A loop whose prepares were lost was acknowledged after the recovery, with part or none of it saved
(`store/commit_across_accepted_loss`).

**Found by.** A tester (model) of the core.

**Cause.** The group used the lost entries' indices again, so later changes looked older than the snapshot. And a block was put
back by a fold, which keeps its stamp.

**Fix.** A data group's indices carry the epoch, and it remembers where each earlier one ended. A fold that puts a block back is a
change like any other.

A recording group that has lost its part decides to abort. A commit that took over a second waits for the other groups to
resolve it, and gives `OutcomeUnknown` if one has lost its part.

**Tests.** Those cases, and `store.StoreTest.ASnapshotOfLostEntries...`.

**Tried.** At first only an earlier epoch's snapshot was refused. A group that begins again may draw a lower epoch, and a restore
raises none (`store/step_open_during_a_second_loss`, `store/step_open_during_a_restore`). A claim beyond the group's last entry now fails
too. [Eras](restores-left-no-sign.md) have since taken the place of epochs in indices.

**Cost.** Group entries and state 4 gain a field each. A group can have 2^44 entries, and about 500 accepted losses.
