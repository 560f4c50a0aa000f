# Two late answers under load (one fixed, one in part)

A checker (model) of the promises saw each in one run at 5217bbac, on cores that were nearly all busy. No answer was wrong. Neither run has been
repeated, and the causes are from reading.

| promise | how it showed | likely cause |
|---|---|---|
| D1 | after all nodes were paused for 32 s, a named `step_async` threw "the catalog needs 2 of its replicas" 3.004 s after the cluster was whole. The limit is 3 s | the error arose in the outage. `Chain::abandon` then waited for the mutex that `persist` holds while it rebuilds an earlier step |
| D2 | five steps waited 15.2 to 18.2 s, for a limit of 15, and each met some 26 faults. Beside ten other programs in 64M, two long loops ended only after the last fault | a step replays all its loops whenever it loses a worker |

**D1, fixed.** `loops/error_waits_for_a_replay` shows that wait at 9c2dd48. The runner now lets go of its mutex whenever it waits for the cluster, and
giving up or rolling back a step needs only the mutex. A try's own report can still wait for the other thread, so the machine makes the try again if a report
of an outage is over a second old. Without that rule the simulation throws 3.8 s after the outage, at seed 23.

**D2, fixed in part.** There was a second cause. Calls' patience doubled whenever a node was silent for a second time, even if that was found in 150 ms. After a few
quick faults it stood at 16 s, and the next fault that only patience finds took as long. With that rule, a simulated step of 2 s ends 18.0 s after a storm, at seed 43. The
likeness to the waits above proves nothing about that run. Patience now grows only after a try that lasted as long. The pause of 100 ms after each fault
beyond the eighth now counts from the try's start.

The replay was still whole. [Loops now resume](../repeating-scattered-loops.md), and `hangs/step_starts_again_at_each_fault` passes.
