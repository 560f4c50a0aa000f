# One thread's loops starved another's

**Showed as** `stress/serial_loop_starves`, `loops/crash_fails_other_threads_loop` and `stress/crash_stops_other_threads_loop`.

**Cause.** Launches that could share the workers always passed one that needed them alone. And each crash of a body
replaced the workers under the other threads' loops, which counted that as a fault and had no defence against the next.

**Fix.** Turns are given in order (`caller/loops/turns.cpp`). A loop that has lost its workers to a body has them to itself
for its next tries, from the replay to the end of the attempt. Workers are replaced before the turn of the launch that crashed ends.

**Tests.** `loops.Turns` and `RepeatedFaults.OfOneThreadsBodiesLetAnothersLoopEnd` stand for the cases, which are slow or depend on timing.

**Cost.** After a crash, the loops that were running beside it run one at a time.
