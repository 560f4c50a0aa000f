# Changes escaped Python's steps

- **Showed:** a named step appended twice. An assignment in a step vanished with the array that the step replaced. Saves from a pool, and tags, outlived a step that failed. An `async` function used up its name and ran nothing.
- **Found by:** independent tests of xarray and of the manual's caveats, and an independent reading of the code.
- **Cause:** only `tarn.save` looked for an open step, and only in its own thread.
- **Fix:** the binding refuses every other change in a step. Those of a thread without a step wait until open steps are saved, or are refused. A function that returns a coroutine or a generator is a `TypeError`.
- **Tests:** in `xarray/`, `named_step_appends_twice`, `step_discards_its_own_element_write`, `threads_saves_escape_python_step`, `tag_in_python_step_has_old_values` and `async_step_saves_only_its_name`, and `tests/python/test_transactions.py`.
- **Cost:** such changes must move out of steps. An unrelated thread's change is refused too if a step fails, or spends 5 s outside Tarn, while it waits.
