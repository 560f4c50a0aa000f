# Groups that held no blocks could fail programs

**Showed** as `recovery/retired_groups_fail_programs`. Two nodes that shared no block were down, and appends and removals failed.

**Found by** an independent test of growth.

**Cause.** Retired groups keep steps' names and the gates of locks. They stayed on the first nodes, where other pairs of failures stop them.

**Fix.** Each retired group moves to the very nodes of one group that has its blocks.

**Tests.** That case.

**Cost.** A few more moves, with no blocks to copy.

**Options that lost.** Handing names and gates on to the children would change where every stored name is looked for.

**What stays.** A retired group follows a moment after its heir has moved, and waits for all its heirs to leave a silent node.
