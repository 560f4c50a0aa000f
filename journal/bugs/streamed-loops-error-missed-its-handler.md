# A repeated loop's error missed its handler

- **Found by:** an independent test of loop bodies.
- **Showed:** a step caught each day's error. A division by zero on day 1 skipped that day, but on day 50 it dropped the whole step.
- **Cause:** a loop with a proof was put off, though it can still crash.
- **Fix:** only a deferred step puts loops off. Any other runs each at its call.
- **Tried:** to put a loop off only if no handler within the step would catch its error. The step's function then still ran on past the failed loop, so a handler outside was told of the wrong day.
- **Not chosen:** to look for divisions in the compiled body, which misses a bad index into a global table.
- **Tests:** `engine/caught_error_of_a_repeated_loop_drops_the_step` and `engine/step_runs_on_past_its_failed_loop`.
- **Cost:** a round trip for each repeated loop, unless its step is deferred.
