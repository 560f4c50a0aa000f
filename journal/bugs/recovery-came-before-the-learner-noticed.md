# `--accept-loss` failed if it came before a new replica had missed its leader

**Showed** in about one run in 50 of `operate/accept_loss_beside_a_running_learner`. One group stayed without a leader, and the command exited with 1. Nothing was lost.

**Found by** a run of CI.

**Cause.** A replica takes no new voters while it still expects its leader. The command repeats its word, but offered the voters only the first time, lest a group had since moved on.
The other replicas then waited for those voters, as [they must](running-learner-was-passed-over.md).

**Fix.** It offers them for as long as that replica's log ends in the term that it first saw. Taking them begins an epoch, so they are taken only once.

**Test.** `operate/accept_loss_before_a_learner_notices` pauses the replica's node until the command starts.

**Cost.** None. **Tried.** Nothing else.
