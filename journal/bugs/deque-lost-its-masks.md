# Masked rows in a `deque` lost their masks

- **Showed:** the numbers under the masks were stored. With xarray 2026.9, chunked dates also could not go to files.
- **Found by:** an independent test, as leads.
- **Cause:** only lists and tuples were searched for masks. Newer xarray refuses chunked times that have units but no type.
- **Fix:** any sequence is searched, and such times are written in units that xarray chooses.
- **Tests:** `test_masked_rows_keep_their_masks_in_any_sequence` and `test_chunked_dates_go_to_files`, in `tests/python`.
- **Cost:** none was measured.
