# A group that served was said to have no leader

**Showed** as `store/unseen_rollback_beside_added_nodes`, once replicas of a lost history were kept. No release has the bug.

**Found by** that test.

**Cause.** `tarn status` took a group's voters from its longest log, which was now one that takes no part.

**Fix.** While a group has a leader, such logs don't count.

**Tests.** That case, which again runs no `tarn recover` and repeats no read. It also requires every group to serve. It must accept the array before
its write, as a proved rollback puts every array in doubt.

**Cost.** None.

The case went on failing for [another reason](rollback-beside-added-nodes-stops-a-group.md).
