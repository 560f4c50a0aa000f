# A thread saw a serial loop's count before its data

- **Found by:** an independent test of [the move to a worker](../serial-loops-on-a-worker.md), before any release had it.
- **Showed:** a consumer of a lock-free queue summed 400,000 ones to 382.
- **Cause:** a worker's changes were made in the order of their addresses, while the program's threads ran.
- **Fix:** they are kept only if the program has no other thread, or they are one word and all its threads are asleep. Otherwise the loop runs again in the program.
- **Test:** `engine/serial_loop_publishes_before_its_data`.
- **Cost:** beside other threads, a lone serial loop runs twice, and is safe from its own failure but not from a pause. In a step it runs in the program from then on.
