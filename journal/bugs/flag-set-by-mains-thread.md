# A parallel body waited for ever for a flag that another thread had set

**Showed** as a loop that never ended (`bodies/mains_thread_sets_a_flag`).

**Found by** trying other instances of [mains-pool-is-polled](mains-pool-is-polled.md).

**Cause.** Globals are captured once, as a loop begins. A body that only reads leaves its loop parallel, and only serial ones were watched for waits.

**Fix.** In a program that has started threads, an iteration that overruns is never trusted for good. The loop starts again with a new capture.

**Tests.** The case.

**Cost.** The loop takes 16 s if the body spins, and 60 s if it sleeps. In such a program, an iteration that is merely long is stopped after 16 s, then 64 and so on,
once each in the program's life. That adds at most four thirds of its time.

**Tried.** On paper, refusing it as a serial one is. That would catch a parallel body which naps for another reason.

**Later.** A tester (model) of this fix saw, by reading, that alarms of many threads at once each multiplied the patience, which could overflow. It now stops at a year.
That has no test, as the alarms must coincide.

**An `on` outside any body** still hung (`bodies/single_call_awaits_a_flag`), as it took no census. In a program that has started threads, its workers now answer four times
a second while they are busy, and it starts again as a loop does, at the same cost. The case's 25 s are now [seconds of a core](weakened-tests.md), and it may not be refused.
