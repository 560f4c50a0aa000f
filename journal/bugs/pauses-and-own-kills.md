# Pauses counted against a loop, and a body's own kills did not

**Found by** reading the fix for faults-counted-against-the-loop.

**Cause.** A worker that somebody had paused looked like one that its body had stalled, so 1,000 such tries ended a loop. An unconfined worker had no filter, so a
body's `SIGKILL` to itself passed for an outsider's, and was tried for ever.

**Fix.** A node says whether a stalled worker is paused, and that is forgiven as a kill is. A worker can't pause itself with any signal. An unconfined one gets a filter
for just those signals, if the kernel has seccomp.

**Tests.** `node.SupervisorTest.SaysThatSomebodyHasPausedAWorker` and `node.WithoutLandlockTest`. A thousand pauses would take over half an hour, and were not run.

**Cost.** `KeepWorker`'s reply has a new field. An unconfined worker can't gain privileges by starting a program.
