# An import mixed a store with the one that replaced it

- **Showed:** `files/import_mixes_two_exports`.
- **Cause:** a file's time was compared before each tile, and never after the last.
- **Fix:** the inode, size and time of the file, and of every file of a store's variable, are summed before it is opened and again
  before the array is published.
- **Test:** `test_a_store_that_changes_is_not_imported`, which replaces the case, as that depended on timing.
- **Cost:** two more `stat` calls for each chunk.
