# An export replaced what it should not, or not atomically

- **Showed:** two exports to one new name both succeeded (`files/two_exports_one_name`). A kill left no store under the name, and a
  failed sync said "Nothing was written" over a replaced file (`files/overwrite_is_not_atomic`). Ctrl-C during the sync was ignored
  (`files/interrupted_export_overwrites`). A private file became public, and a link was replaced (`files/overwrite_opens_private_file`).
- **Cause:** `Draft::publish` checked and then renamed, moved a folder in two steps, and took nothing from the old file.
- **Fix:** `RENAME_NOREPLACE` and `RENAME_EXCHANGE`, with `link` and two renames where a file system lacks them. The draft lies in a
  private folder, and takes the old owner, group, mode and access control list. Links are followed. The progress function is called
  once more after the sync. A fault after the renaming has its own message.
- **Tests:** the cases, and `tests/files/test_replacing.py`, which also stands in for NFS.
- **Cost:** a store that its user may not write is no longer replaced. On NFS, a kill between two renames still leaves the name
  empty, with the old store whole in `NAME.old-*.zarr`; no call there can do better. A file system with neither flags nor links has only
  the check before the rename.
