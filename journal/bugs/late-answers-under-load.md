# Two late answers under load (open)

A checker (model) of the promises saw each in one run at 5217bbac, on cores that were nearly all busy. No answer was wrong. Neither has been
reproduced, so neither has a test or a fix, and the causes are from reading.

| promise | how it showed | likely cause |
|---|---|---|
| D1 | after all nodes were paused for 32 s, a named `step_async` threw "the catalog needs 2 of its replicas" 3.004 s after the cluster was whole. The limit is 3 s | the error arose in the outage. `Chain::abandon` then waited for the mutex that `persist` holds while it rebuilds an earlier step |
| D2 | five steps waited 15.2 to 18.2 s, for a limit of 15, and each met some 26 faults. Beside ten other programs in 64M, two long loops ended only after the last fault | a step replays all its loops whenever it loses a worker |
