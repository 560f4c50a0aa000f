# A task read its node's file for its program's

- **Found by:** a study of the open bugs.
- **Showed:** with another folder at the same path, as on a local disk, tasks gave 0 and 1 for 10.
- **Cause:** only opens that Python was refused were noted. Nothing compared a task's files with the program's.
- **Fix:** [a preloaded watcher](../refusals-and-files.md) notes every path, and the caller compares them as it does a body's.
- **Tests:** `xarray/task_reads_the_nodes_file`, `python.test_tasks_confinement`.
- **Test removed:** `test_a_bundle_checks_only_its_own_paths` read the insides of the old check. `test_a_graph_is_not_blamed_for_the_files_of_an_earlier_one` takes its place.
- **Cost:** a file that only the nodes have is refused. The worker hashes each file of up to 4 MiB that a task looks at.
