# A step was saved before its pool's work had ended

- **Found by:** an independent test of Python's steps.
- **Showed:** a function called `pool.map(save, names)` and returned. Half of the named step was saved, and the other saves raised into futures that nobody read.
- **Cause:** the work had joined the step, but the step didn't know of it.
- **Fix:** a step waits for its pools' work, the callbacks of its futures and its threads, and fails if they take over 30 s more.
- **Tests:** `xarray/named_step_is_saved_before_its_pools_work`, `named_step_is_saved_without_its_callbacks_save`, and `test_a_step_is_not_saved_before_its_work_has_ended`.
- **Cost:** work that is meant to outlast a step must be begun outside it, or in a daemon thread. Libraries start those and never end them, so a step can't wait for them. What they save after a saved step [is refused](daemon-thread-saved-after-its-step.md).
