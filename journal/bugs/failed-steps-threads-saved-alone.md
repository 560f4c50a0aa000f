# The threads of a failed step saved by themselves

- **Found by:** an independent test of Python's steps.
- **Showed:** one task of a `ThreadPool` failed a named step, another then saved, and the retry applied that save again.
- **Cause:** a thread belonged to its step only while that was open.
- **Fix:** it stays the step's unless that is saved, and so do the threads and work that it starts. Their changes are refused.
- **Test:** `xarray/failed_steps_threads_save_by_themselves`.
- **Cost:** a lasting thread that a failed step started can change the cluster only in steps of its own.
