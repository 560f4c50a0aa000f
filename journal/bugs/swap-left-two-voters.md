# A replacement on one machine left a group with two voters

**How it showed.** One more failure during `tarn add --replace` stopped a group for good
(`store/one_failure_during_replace_stops_a_group`).

**Cause.** The old voter was removed before the new one was promoted, so that a machine never had two votes.

**Fix.** Joint consensus for that one step: both vote, and a majority must hold with either left out. Promoting first
lost, because four plain voters stop when the shared machine fails.

**Tests.** `replication.Swap`, `catalog.Reshaper`, swaps among `replication`'s random faults, and the simulator's drill
that fails a voter or the machine at each step. The drill stands in for the case, which has to hit a gap that is now
gone. `Reshaper.NeverHasTwoVotersOnOneMachine` required the faulty order. It
became `EveryStepSurvivesTheLossOfAnyMachine`, which checks what that rule was for, and that there are always three voters.

**Cost.** Log records are of version 3. During a swap a leader sends to all followers at once.
