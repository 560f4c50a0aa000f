# A Zarr export that had lost chunks was restored with zeros

- **Showed:** `files/lost_chunks_restore_as_zeros`.
- **Cause:** an absent chunk means the fill value. A folder behind a broken link, and a zip entry with backslashes, looked absent.
- **Fix:** an export's arrays say that they have every chunk, and its consolidated metadata shows which other files it must have.
  Broken links on the way to a file are errors. Backslashes are separators.
- **Tests:** the case, and `test_every_lost_file_of_a_store_is_noticed`.
- **Cost:** one attribute, which xarray hides. A program that edits an export in place and drops empty chunks must remove it, as the error says.
  Exports of 0.2.0 have no such mark, so their lost chunks still can't be seen.
