# Replicas that had lost nothing counted as damaged

**Showed** as `recovery/missed_split_and_one_lost_disk_stop_groups`, and as the simulator's seeds 7115943, 20611, 36309, 49015, 73138 and 193756 at
1938d077. After the loss of one disk, a group stayed in recovery with two voters damaged.

**Found by** an independent test of splits, and the simulator.

**Cause.** Read from the seeds' traces and the code. A node that had missed a split made the child's replica when the child first called, as a damaged
one. That replica could then bear damaged children, and the planner took the parent away before the node could learn better. Also, a repaired replica
was called complete just before it was stored as whole, so the next disk was emptied too early.

**Fix.** Messages name a group's forebears, and a replica starts intact if its node has a whole replica of one that has not split. A silent node keeps
a parent until the children have left it. A node is `up`, and a learner is promoted, only once a restart would find its replicas intact.

That first fix looked only at the message that made the replica. An emptied voter knows no forebears, so if it called first, the replica was still
damaged. The simulator found that in one of about 2,500 seeds, once it checked for it. Now any message that names them makes an unborn replica intact.

**Seed 7115943** was replayed on 1938d077, with added traces. Node 1 missed the first split, and made its replica of group 6 as a damaged one when that
group called. It was cut off during the second split, and so bore group 18 as damaged too. Node 0's disk was emptied, which made two. The seed passes
there once node 1 starts such replicas intact. The other five seeds were not replayed.

**Tests.** That case, and `store.Splitting.AVoterThatMissedItCountsAsWholeBesideALostDisk`. The simulator's planted bug is `missed-split-counts-as-damage`.

**Cost.** A few bytes in each message between replicas.

**The case changed.** It expected the groups to resume with no operator. But one that has yet to leave node 1 then has a restarted voter beside an empty one,
which [must wait](empty-disk-vouched-for-a-rollback.md). So the case runs a plain `tarn recover`, which was refused before the fix. The simulator at first
missed the bug when it was put back, because its operator vouched for the parent, which then bore the children intact. The drill now keeps the operator
away until every group serves or can be vouched for.
