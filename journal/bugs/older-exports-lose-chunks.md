# A Zarr export of 0.2.0 that had lost a chunk was restored with fill values

- **Showed:** `files/older_export_loses_chunks_unseen`.
- **Found by:** a tester (model) of the fix for lost chunks.
- **Cause:** those exports have no mark, and in other stores an absent chunk is legal.
- **Fix:** every release has written all chunks, and its metadata in a form that zarr-python doesn't: `zarr/exports.cpp` goes by that.
- **Tests:** the case, and in `test_backups.py` the old forms of `test_every_lost_file_of_a_store_is_noticed` and of the blanked export.
- **Cost:** an old export is read as another program's once that has rewritten both an array's metadata and the root's copy of it. It then has the bytes
  of a store whose absent chunks are legal (`files/wholly_rewritten_old_export_loses_a_chunk_unseen`). While the copy lasts, it shows the export.
- **Tried:** to go by the keys of Zarr 3 alone took a stranger's store for an export (`files/stranger_taken_for_an_export`), so their order and the fill value count too.
  And to accept by default an export that was blanked in place. zarr deletes a chunk that holds only the fill value, so that store has the
  very bytes of one that has lost the chunk, and no reader can tell them apart. Another fill value would keep the file, but
  other programs would then show NaN as data, or a resized array's new part as zeros. So the message names both causes, and `--blanked` settles it.
