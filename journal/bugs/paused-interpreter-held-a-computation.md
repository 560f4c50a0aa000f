# A paused interpreter held up a computation

- **Showed:** a computation of 3 s had not ended after 40 s.
- **Found by:** an independent test under faults.
- **Cause:** only the worker was watched, and it answered its pings.
- **Fix:** a worker with a paused descendant counts as stalled.
- **Tests:** `xarray/paused_interpreter_holds_a_computation`.
- **Cost:** a node reads a few more files of `/proc` at each tick of a busy worker.
- **Test changed:** it knows an interpreter by its arguments, as the executable of conda's Python can be the dynamic loader. Its control has a cluster of its own, and nothing is tried twice.
