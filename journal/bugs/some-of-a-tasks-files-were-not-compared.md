# Some of a task's files were not compared

- **Found by:** an independent model tester.
- **Showed:** a task went on without `~/.modelrc`, a file in `/dev/shm`, a line from `linecache` or a file's extended attributes. A refused `open(..., "a+")` lost writes unseen.
- **Cause:** each had been exempted for some library's sake.
- **Fix:** a task has its program's home, and only a short list of the system's files may differ. `linecache` and `pkgutil` are excused only under a traceback or an import. Attributes are read through the open file. Only Fortran and SQLite may try to open a file for both ways.
- **Tests:** `tasks/task_misses_its_users_settings_file`, `task_reads_the_nodes_shared_memory_file`, `line_of_a_closed_file_is_empty`, `task_takes_a_files_attributes_for_absent`, `refused_update_of_a_file_goes_unseen`, `test_tasks_confinement.py`.
- **Cost:** a task that writes in `~`, where it was lost, is refused. Copies are still compared by contents, and not by times or attributes.
