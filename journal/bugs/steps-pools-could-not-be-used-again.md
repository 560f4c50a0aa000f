# A step's pool could not be used again

- **Found by** an independent test of Python's steps.
- **Showed:** saves that a second step gave to a `ThreadPool` were refused after 5 s. So were those in the callbacks of a `Pool` that a saved step had made.
- **Cause:** only a `ThreadPoolExecutor`'s work was tied to the step that gave it. A `Pool`'s threads stayed their step's for ever.
- **Fix:** a `ThreadPool`'s work and callbacks belong to the step that gives them, whoever made the pool. A saved step lets go of any idle pool's threads.
- **Tests:** `test_a_thread_pool_serves_one_step_after_another` and `test_a_process_pool_is_free_once_its_step_is_saved`.
- **Test changed:** `test_a_step_that_has_refused_a_change_saves_nothing` gives its pool the work before the step begins, as it would otherwise be no stranger's.
- **Cost:** a step waits for the work that it gives to any `ThreadPool`.
