# A task's temporary folder outlasted it, and refused ordinary calls

- **Found by:** an independent model tester.
- **Showed:** a task read an earlier computation's cached weights. `shutil.copy`, `tarfile` and moves were refused.
- **Cause:** the folder was the worker's. A filter can't allow `chmod` for some paths only, and Landlock's first version allows no move.
- **Fix:** each bundle finds it empty, but for what its imports put there. The watcher keeps the modes and times that a task sets there, until the file is next written, and shows them to `stat`. Interpreters may move files within it from Linux 5.19.
- **Tests:** `tasks/task_reads_an_earlier_computations_file`, `xarray/task_cannot_copy_or_move_its_files`, `test_tasks_confinement.py`.
- **Cost:** a listing of the folder around each fork.
