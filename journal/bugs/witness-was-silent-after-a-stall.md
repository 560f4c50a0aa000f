# The witness saw nothing after a stall

- **Found by:** a review.
- **Showed:** if one task stalled or ended its fork, as one does that uses a pool whose threads the fork has lost, no function of the graph was checked, and nothing said so.
- **Cause:** all samples share a fork, which answered only at its end.
- **Fix:** a second fork frees the locks and empties the pools first. If that fails too, a file says at which task, and the others run without that function. A warning names it.
  To refuse would stop right programs that use a library with threads of its own, and any program on a machine without Landlock.
- **Tests:** the last two of `test_tasks_witness.py`.
- **Cost:** up to two more stalls, of a second or more, for each such function.
