# A step was saved although one of its saves had raised

- **Found by:** an independent test of Python's steps.
- **Showed:** with `pool.map(tarn.save, ...)` and a name that was taken, half of a named step was saved, and it was skipped from then on.
- **Cause:** only a failure while computing ended the step.
- **Fix:** any exception from a save, or from a refused change, fails the step.
- **Test:** `xarray/named_step_is_saved_though_a_save_raised`.
- **Cost:** a step's function can't catch such an error and go on, as the manual always said.
