# A job could not resume once its scratch array had been renamed and back

- **Found by** a review of the seeded test of jobs, which left that array out of its renames.
- **Showed:** the job's first step threw, as another array had its result's name.
- **Cause:** a result counted as later than a name's earlier holders only until it was first renamed.
- **Fix:** the catalog remembers a name that a result has left, until any array takes it. If that is the same result, it counts as before.
- **Test:** `steps/jobs_survive_drawn_changes`, which now renames the scratch array whenever it renames any.
- **Cost:** a field in format 6.
