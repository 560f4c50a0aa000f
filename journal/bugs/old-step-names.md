# A name from an earlier release was skipped for new arrays

**Showed** by reading: a step that wrote nothing under 0.2.0, or any step of 0.1.0, was skipped for a week, whatever arrays the job now had.

**Found by** reading the code.

**Cause.** Their records list no arrays, and can't be told from one another.

**Fix.** Arrays that were created since the upgrade have other IDs, and no such step can have written them. If one is open, the closure
runs, and is saved if it writes only those.

**Tests.** `store/release_name_meets_new_array`.

**Cost.** A flag in group entries of format 4. An array that the earlier release itself created anew still counts as the step's.

**Tried.** Running the closure always would stop a job of 0.1.0 from resuming.
