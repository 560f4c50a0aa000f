# Tasks used another library than their program's

- **Found by:** an independent model tester.
- **Showed:** a link that was turned to a newer version, or a node's stale copy of what only tasks loaded, changed saved values.
- **Cause:** libraries went by their present real paths, and only those that the program had loaded were compared.
- **Fix:** they go by the names in the loader's list. Any other that a bundle has loaded is compared as a file. Tasks get the program's `LD_LIBRARY_PATH`.
- **Tests:** `tasks/task_uses_the_newer_library`, `library_that_only_tasks_load_is_the_nodes`.
- **Cost:** each bundle walks that list.
