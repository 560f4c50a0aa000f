# Paused workers were never replaced

- **Found by:** an independent test of calls.
- **Showed:** `hangs/paused_workers_are_never_replaced`.
- **Cause:** nodes reported the pause, but nothing ended the worker.
- **Fix:** a node ends a worker that has been paused for 15 s.
- **Tests:** the case.
- **Cost:** a worker can't be left stopped for longer while its program runs.
