# A job skips a step after a reset and two moves (open)

- **Found by** an independent test of named steps, which ran the seeded test at other seeds.
- **Shows:** with both Python jobs in one program, a job is reset in a named step, restored by prefix into a new cluster, and then restored whole into another. It then counts 5 for 6, with no error.
- **Cause:** not found.
- **Tried:** nothing yet.
- **Test:** `steps/twice_moved_job_skips_a_step`, expected to fail.
