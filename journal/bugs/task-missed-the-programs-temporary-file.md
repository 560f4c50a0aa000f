# A task took its program's temporary file for absent

- **Found by:** an independent test of tasks' files.
- **Showed:** a task that looked in `tempfile.gettempdir()` for a mask which its program had put there found none, and went on without it.
- **Cause:** a task's `TMPDIR` is its worker's folder, and the watcher ignored every path in that but for `~`.
- **Fix:** what a task lacks, lists or appends to there is reported under the program's temporary folder. The computation fails if the program has that file.
- **Not chosen:** giving tasks the program's `TMPDIR`, in which they may not write.
- **Tests:** `xarray/task_misses_the_programs_temporary_file`, `python.test_tasks_confinement`.
- **Cost:** a task can't list its temporary folder itself, or look for a scratch file whose name the program's folder has too. `tempfile.TemporaryDirectory` avoids both.
