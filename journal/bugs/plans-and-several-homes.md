# Planned loops were wrong with a node down

**What happened.** On six nodes with one killed, a loop that ran by its [plan](../plans.md) gave wrong numbers, with no error. No release had this.

**Cause.** A plan's supply asked for the home of each group, but with a node down a group has several homes. Another worker's block passed for this one's, and bringing it to hand
suspended the planned fiber. The next planned fiber then used the same state.

**Fix.** A supply asks for the home of each block, and a planned fiber is never suspended: its thread waits instead.

**Why tests missed it.** They killed a node only just before their last steps, and had few blocks in a group. `stencil.Plans.FollowEveryChangeWithANodeDown` starts with one down.
