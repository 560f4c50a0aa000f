# A step's pool could not be used again

- **Found by** an independent test of Python's steps.
- **Showed:** saves that a second step gave to a `ThreadPool` were refused after 5 s. So were those in the callbacks of a `Pool` that a saved step had made.
- **Cause:** only a `ThreadPoolExecutor`'s work was tied to the step that gave it. A `Pool`'s threads stayed their step's for ever.
- **Fix:** if any step has made a `ThreadPool`, its work and callbacks belong to the step that gives them. A saved step lets go of any idle pool's threads.
- **Tests:** `test_a_thread_pool_serves_one_step_after_another` and `test_a_process_pool_is_free_once_its_step_is_saved`.
- **Tried:** the same for every `ThreadPool`. An independent test found that an older pool's work could then have no step of its own.
- **Again:** that still held for a pool that an earlier step had made. Its work may now begin a step too (`test_an_older_thread_pools_work_may_have_its_own_step`). A step's own threads and pools still may not, nor any executor's work.
- **Cost:** a later step waits for the work that it gives to such a pool.
