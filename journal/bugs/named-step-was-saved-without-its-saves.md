# A named step was saved without its saves

- **Showed:** a pool's saves were refused, the errors stayed in their futures, and the step saved only its name. So did one that returned `map(save, names)`.
- **Found by:** an independent test of the fixes, before any release.
- **Cause:** a refusal did not fail the step, and only generators counted as lazy.
- **Fix:** a step's threads and pools join it. A step that has refused another thread's change fails, and so does one that returns any iterator.
- **Tests:** `xarray/named_step_is_saved_without_its_saves` and `tests/python/test_transactions.py`.
- **Cost:** Tarn wraps `Thread.start` and `ThreadPoolExecutor.submit`.
