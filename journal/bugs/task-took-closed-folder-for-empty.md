# A task took a closed folder for an empty one

- **Found by** an independent test of a shared cluster.
- **Showed:** `glob` and `ConfigParser.read` found nothing in a folder that workers may not read, and 1 was saved for 15.
- **Cause:** they swallow the refusal, and nothing else noted it.
- **Fix:** a bundle lists the paths that it tries to read, but for imports, and fails if one is closed to it and open to the program.
- **Tests:** `xarray/task_silently_misses_closed_files`.
- **Cost:** a library that looks for optional settings in a closed folder now fails the computation.
- **Test changed:** in `test_a_user_runs_tasks_too`, a task that swallowed such a refusal gave False, where the program would give True. It must now raise.
- **Left:** [a refusal that C code swallows](c-code-swallows-a-refusal.md), and `os.path.exists` within a folder that the node's account can't enter.
- **Also found,** by an independent test of this fix: it missed what a package reads at its import, and took `rmtree`'s relative names for the program's (`xarray/package_silently_misses_closed_files_at_import` and `tasks_own_temporary_folder_is_refused`).
