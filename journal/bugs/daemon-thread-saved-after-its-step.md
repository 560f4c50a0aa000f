# A step's daemon thread saved after the step

- **Found by** a review of the fix for a step's threads.
- **Showed:** a save by a daemon thread, or by a `ThreadPool`, took effect alone after its step had been saved.
- **Cause:** a step doesn't wait for daemon threads, and let them go once it was saved.
- **Fix:** they stay the step's, so their changes are refused. A step waits for the work in a `ThreadPool` that it made, and then lets its threads go.
- **Tests:** `test_a_steps_daemon_thread_saves_nothing_after_it` and `test_a_step_waits_for_its_thread_pool_which_is_then_free`.
- **Cost:** a lasting thread that changes the cluster must be started outside any step, or use steps of its own.
