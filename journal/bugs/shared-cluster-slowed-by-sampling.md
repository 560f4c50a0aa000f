# A shared cluster was slowed by its own measuring

- **Found by:** a test, `./run bench users reserved peak`, run in turn with 0.5.0.
- **Showed:** 20 programs saved under half as many cycles, and small loops beside them took three times as long.
- **Cause:** since 300e1b9e, every worker with a launch sampled itself 50 times a second, even while it was held. Clients whose loops were then late got a low priority for life.
- **Fix:** held workers sleep until they are let go, and a worker's priority falls only after real use of the processor. [cheap-crowds.md](../cheap-crowds.md) has the figures, and what is still missing.
- **Test:** `bugs.users.held_workers_sleep`, and `node.SupervisorTest.LeavesAWorkersPriorityIfItsLoadOnlyLooksHeavy`.
- **Cost:** a held program may notice an interruption 2 s late, and not 0.5 s. Clients' calls are slower while many programs start at once.
