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

**Stencils** still hung (`bodies/stencil_starves_set_up`). A tile may rightly take long, and the only form that can leave out later indices goes element by element,
many times slower. But a tile shows which planes it is at. If it computes for 4 s on one step of the wave, the stencil starts again, and one sweep takes that form. Time without
the processor raises no alarm, as a tile waits for its blocks in place. Busy workers answer four times a second for this (`bodies/long_stencil_is_watched`). The case's 12 s are now seconds of a core.

At first all remaining sweeps went by elements. A tester (model) of the fix found that one slow element then made 5,000 cheap sweeps take minutes. Now tiles resume, with
four times the patience. So a body that first needs its global only in a late sweep still waits very long: each alarm gains one sweep (`bodies/late_sweep_starves_set_up`).
