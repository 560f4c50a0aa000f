# A shipped call or a batch of lanes kept an earlier iteration from setting a global

**Showed** as a loop that never ended (`bodies/shipped_call_starves_set_up`).

**Found by** reading the fix for [later-iteration-starved](later-iteration-starved.md).

**Cause.** Only iterations were watched for overruns. A call didn't say whose it was, a batch of lanes belongs to many, and a worker that only
served calls was not looked at.

**Fix.** A call carries its iteration's position, and hands it on to nested ones. A batch is blamed on its highest iteration. The run without that one makes each call
of `lanes` alone, so that a lower one which doesn't end is named exactly.

**Tests.** The case, and `bodies/work_for_an_iteration_overruns`. The case's 20 s are now [seconds of a core](weakened-tests.md), and it may no longer be refused.

**Cost.** 8 bytes in each shipped call and each result. A call of over 4 s now raises a false alarm, as an iteration does.

**Tried.** On paper, blaming a batch on its lowest iteration. The one that sets the global may lie between that and the one that needs it.

**Still open** for stencils (`bodies/stencil_starves_set_up`). A tile doesn't show which index it is at, and may rightly take long. The only form that can leave out
later indices goes element by element, so a false alarm would make a long stencil many times slower.
