# A job saved its steps again in a moved export

**Found by** a review.

**Showed:** three days added up to 6 in another cluster, where 0.5.0 refused them.

**Cause:** exports no longer said that named steps had written the array.

**Fix:** an export of such an array, or of its copy or tag, has a note. Its import is unaccounted, as is one with 0.5.0's note. See [the rules](../five-rules-for-jobs.md).

**Test:** `steps/job_on_a_moved_export_takes_steps_twice`.

**Cost:** a new job on such an import needs `tarn accept --resume-steps` once. An export asks the catalog once more.
