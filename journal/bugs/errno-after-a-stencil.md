# After a stencil, errno could hold the earlier of EDOM and ERANGE

**Showed** in `bodies/errno_after_a_stencil`. **Found by** a tester (model) of the fix for `errno`.

**Cause.** It was looked at once for each tile, whose rows, halo and sweeps interleave with those of others. Passes were then compared by
position, though a later pass comes wholly after an earlier.

**Fix.** It is looked at after each box. A sweep doesn't write what it reads, so the wave sweeps halves of the box again until it has the last
element that sets it. Errors are ordered by pass, sweep and position.

**Tests.** The case, and `bodies/errno_after_many_sweeps`.

**Cost.** A box that sets `errno` may be swept twice, unless a later error is known already. Others cost one load.

**Tried.** Nothing else was built. A test after each element would stop vectorising, and a serial stencil would cost its cores to programs that
never look at `errno`.
