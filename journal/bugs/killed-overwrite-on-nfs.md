# On NFS, a kill during `--overwrite` left no store under the name

- **Showed:** `files/killed_overwrite_on_nfs`.
- **Found by:** a tester (model) of the fix for exports that destroyed files.
- **Cause:** replacing a folder takes two renames there, and nothing looked for the old store between them.
- **Fix:** an import of the absent name reads the store that was moved aside, and the next export puts it back. That also covers a power cut. The old
  store is moved into the draft's folder before it is deleted, so no half of one has such a name. One whose successor was published doesn't count, and the next export deletes it
  (`files/replaced_store_comes_back`).
- **Tests:** the case, and `test_a_kill_leaves_a_whole_store`, which kills after each rename.
- **Cost:** one more rename. Until the next export, other programs must be given the other name.
- **Tried:** NFS has no call that replaces a folder. A second process to finish the job would die with the first in a job's kill or a power cut.
