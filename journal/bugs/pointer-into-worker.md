# A worker's address reached main

**Showed** as a crash in `main`, after a body had left a global pointing into its argument (`bodies/pointer_into_worker`).

**Cause.** Only multiples of 16 were taken for pointers.

**Fix.** Any address of the worker's is refused, except unaligned ones of code and of the stack, which padding often holds.

`collect` likewise let a body return a pointer or a view (`bodies/collect_views`). That no longer compiles.

**Tests.** The cases. **Cost.** None.
