# An iteration of a try that was given up held up the next for ever

- **Found by:** an independent model tester.
- **Showed:** a loop whose later iterations spin until an earlier one fails, or sets a global, never ended if it lost a worker first.
- **Cause:** a body can't be stopped, and every launch waits for all of a worker's threads. Only a convoy's stale iterations were watched.
- **Fix:** `OpenWorkspaces::abandon` watches every launch that the caller has done with. If a thread is still in one of its bodies after 2 s, or as long as the launch or the oldest sealed work has lasted,
  the worker has the caller replace all workers.
- **Rejected:** letting the worker exit, as it did for a convoy. That gives up the next try, whose long iterations are then stale on the others, which exit in turn until the loop fails.
  And a fixed wait, after which honest iterations of ten seconds would cost an hour's sealed work at each loss.
- **Cost:** a loop whose pieces outlast all the work before them loses its sealed work and its workers' caches at a loss.
- **Tests:** `loops/resumed_loop_waits_for_an_endless_iteration`, `loops/retried_loop_never_goes_serial_while_threads_spin`.
