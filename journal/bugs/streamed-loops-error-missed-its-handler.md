# A repeated loop's error missed its handler

- **Found by:** an independent test of loop bodies.
- **Showed:** a step caught each day's error. A division by zero on day 1 skipped that day, but on day 50 it dropped the whole step.
- **Cause:** a loop with a proof was put off, though it can still crash.
- **Fix:** it is put off only if no handler between its call and the step would catch a `tarn::Error`. The C++ runtime's own search says so. An error then ends the step either way.
- **Not chosen:** to look for divisions in the compiled body, which misses a bad index into a global table.
- **What stays:** without a handler, the step's function may run on a little before the error comes (`engine/step_runs_on_past_its_failed_loop`).
- **Test:** `engine/caught_error_of_a_repeated_loop_drops_the_step`.
- **Cost:** a walk up the stack for each loop that is put off. Loops within such a `try` are not streamed.
