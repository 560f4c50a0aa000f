# Three time limits had left the manual

- **Found by:** an independent comparison of the manuals of 0.3.0 and 0.4.0.
- **Showed:** nothing limited how long Ctrl-C takes, and a dead program held others up for "about 3 to 5 seconds".
- **Cause:** no test timed them, and two could not be kept. Python looked for a signal only every 50 ms, and a command waited the whole 3 s before it began to end.
- **Fix:** those are now 10 ms and 2.5 s, and the manual has the limits again.
- **Tests:** `Waiting.ADeadCallerHoldsOthersUp...` in simulated time, and two in `python.test_processes`, which allow a busy machine several tries.
- **Cost:** an interrupted import has half a second less to free its array.
