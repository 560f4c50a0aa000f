# Added nodes undid writes after a rollback that nobody adopted

**Showed** as `store/unseen_rollback_beside_added_nodes`. Three founders were rolled back in place to before two nodes were added, and all five were started.
A write to the whole array was acknowledged, and after one restart part of it was gone. No release has the bug.

**Found by** a checker (a model) that compared the tests which [adoption](../copies.md) replaced with their successors. The old ones rolled disks back in place, and the
new ones adopt copies.

**Cause.** A group that had moved has two majorities: the founders, by their old logs, and its later members. Each resumes only with reports from all its voters, and
they have one in common. That one reported to both, so the group had two leaders.

**Wrong guess.** We took this for the case that [no protocol can cure](restored-nodes-started-late.md#what-cant-be-fixed-while-a-restore-leaves-no-sign). But that proof needs
the common node to be emptied between the two starts. While it runs, it sees both sides ask.

**Fix.** [It helps only the side that asks first](../../docs/internals/replication.md#two-histories).

| option that lost | why |
|---|---|
| always prefer the founders, after a wait for them | that is the guard that we deleted, and its wait fell on ordinary power cuts |
| answer a stranger only once it has reported | the founders can get their reports during that round trip |
| never answer a stranger once the founders have asked | a replica that merely lagged would stop its group for good, if its old voters then left |

**Tests.** That case, and `Recovery.OneHistoryResumesWhenTheFoundersAreRolledBackBesideTheirHeirs`, which draws 200 orders and delays of starting. Without the fix
its second seed has two leaders that take writes.

Added nodes that never stopped, and a common node that was emptied, took [a second fix](rollback-beside-added-nodes-stops-a-group.md).
