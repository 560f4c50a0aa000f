# A job that remakes its scratch array was refused

- **Found by:** an independent model tester, in [the rules for jobs](../five-rules-for-jobs.md). No release had it.
- **Showed:** a program replaced its scratch array and called `accept_job`. If a run died between the two, or removed the array at its end, the next was refused.
- **Cause:** `accept_job` covered only a name that the same process had taken from the job's array.
- **Fix:** a program that clears the name without opening its array would have taken it, had it come first. So `accept_job` carries the names that its program has so cleared since its last named step.
  If there was nothing to clear, that counts only if a run of the job had removed the array. `if missing: save(total, mode="w")` makes the same call, and must not hide a `tarn rm`.
  A tester then had such a job remove its own result. So it also doesn't count if the program has listed that name first, or failed to open it.
- **What stays:** a run that removes an array, followed by one that merely creates it, is still refused. That is also how people try to start afresh.
- **Tests:** `steps/job_with_a_scratch_array_cannot_resume`, and `accept_job_covers_only_what_a_run_remakes` and `accept_job_for_scratch_hides_a_lost_result` for the other side.
- **Cost:** a flag for each listed name, in format 8. A program tells of 256 names at most, and beyond them is refused as before.
