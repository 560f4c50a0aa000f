# A step that wrote nothing was skipped on new data

**Found by** an independent model tester.

**Showed:** a clipping step was skipped on a second delivery, which had negative values.

**Cause:** a ledger kept nothing for such a step once its job had written.

**Fix:** it keeps what the step read. The step throws if that is replaced, and `tarn job forget JOB/STEP` runs it again. See [the rules](../five-rules-for-jobs.md).

**Test:** `steps/step_that_wrote_nothing_is_skipped_on_new_data`.

**Cost:** about 100 bytes for each such input. A job that goes over such a step after replacing its input must call `accept_job`.
