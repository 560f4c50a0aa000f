# A group that served was said to have no leader

**Showed** as `store/unseen_rollback_beside_added_nodes`, once replicas of a lost history were kept. No release has the bug.

**Found by** that test.

**Cause.** `tarn status` took a group's voters from its longest log, which was now one that takes no part.

**Fix.** While a group has a leader, such logs don't count.

**Tests.** That case, which again runs no `tarn recover` and repeats no read. It also requires every group to serve. It must accept the array before
its write, as a proved rollback puts every array in doubt.

**Cost.** None.

**What stays.** The case still fails in about a third of its runs. Retired groups now move with their heirs, so one can outlast the rollback on the
added nodes. The catalog then repeats the split, and some children resume under leaders that it has forgotten, which no program calls.

**Tried and withdrawn.** Having such a leader hand over to a member ended the waits. But in 4 of 35 runs a later write was then partly undone. By
reading, the repeated split bears children under the IDs of the old ones, and nothing tells the two apart. That must be mended first.
