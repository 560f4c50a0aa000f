# A step that lost to a rival kept its variables

- **Found by:** reading.
- **Showed:** a step's serial loop counted two days in a global. A rival then saved the step's name first, and the step returned false with the count at 2.
- **Cause:** only errors were turned into `VariablesChanged`, and a skip is no error.
- **Fix:** a step that has changed variables takes the rival for a conflict. So it throws `VariablesChanged`, and its next try is skipped.
- **Test:** `steps/step_that_loses_to_a_rival_keeps_its_variables`.
