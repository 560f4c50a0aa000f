# A later iteration kept an earlier one from setting a global

**Showed** as a loop that never ended (`bodies/later_iteration_sets_up`).

**Found by** a tester (model) of the fix for first-iteration-starved.

**Cause.** The iteration that sets the global was suspended, or had not started, and one that needs it never gave the thread back.

**Fix.** The lowest iteration that overruns is treated as a failure, so that the loop runs without it and all after it. That shows whether they write a
static. A long iteration is never made serial.

**Tests.** The case, and `bodies/iteration_overruns`. The case has its first limit of 15 s, but [on a clock that stops](weakened-tests.md) while workers wait for a core.

**Cost.** A false alarm repeats the work so far, and the iterations below the long one. Iteration 0 raises none, and each makes the next four times later.
Shipped calls and lanes have [a fix of their own](shipped-call-starved-set-up.md).

**Tried.** On paper, running again without suspending anything. In a block of two rows, the second row still comes before the next block's first.
