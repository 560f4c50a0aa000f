# A restore forgot that its backup had a step in doubt

- **Found by** the seeded test, with both Python jobs in one program.
- **Showed:** a restore left a step in doubt, and a backup followed. The step was then run again, and that backup restored. The job skipped the step, whose result was gone.
- **Cause:** a backup counted as holding any step that it didn't have as undone.
- **Fix:** a step that it has in doubt is judged like a later one, but throws where that would run again.
- **Test:** `steps/jobs_in_one_program_survive_drawn_changes`.
- **Cost:** such a step must be settled again after each restore of that backup.
