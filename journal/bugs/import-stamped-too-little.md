# An import mixed two versions of its files

- **Found by:** an independent test of imports.
- **Showed:** `formats/import_of_all_variables_mixes_two_runs`, `formats/import_misses_a_changed_coordinate` and `formats/import_misses_changes_that_its_stamp_lacks`.
- **Cause:** only the named file and the variable's own folder were stamped, without the time of the last change, and each variable was checked as it ended.
- **Fix:** readers stamp whatever they are about to read, and all stamps are compared before the save.
- **Tests:** the cases. They polled for a moment at which to pause the import, and missed it on a busy machine. They now hold a lease on a file that it must open. The third uses small files, and requires the refusal.
- **Cost:** `chmod` or a new hard link during an import fails it.
- **Tried:** on paper, one stamp of the whole store. One variable's import would walk all the others, and fail if another was being written.
