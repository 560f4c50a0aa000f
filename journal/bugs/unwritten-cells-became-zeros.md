# Cells for which a file stores nothing were imported as zeros

- **Found by:** an independent test of imports.
- **Showed:** `formats/unwritten_step_imports_as_zeros` and `formats/missing_chunk_without_a_fill_is_data`. So it was with h5py's unwritten chunks, its fill values, and the parts that a virtual dataset doesn't map.
- **Cause:** the import took whatever the format's library made up.
- **Fix:** each reader tells its gaps. A gap that doesn't decode as missing fails the import, until `--fill` says what it is (`gaps.cpp`).
- **Tests:** the cases, and `files.test_drawn_files`. `test_an_absent_chunk_with_no_fill_value_holds_zeros` expected the zeros. Its replacement requires the refusal and both readings.
- **Cost:** one look-up for each chunk, not timed. Sparse HDF5 datasets, and Zarr 2 stores in which zarr-python 3 left out zeros, need `--fill data`.
- **What no reader can find:** in no-fill mode, unwritten cells of a stored chunk, of a contiguous dataset or of a classic file. A file with one step left out, and one with that step written as zeros, had the very same bytes, in both formats.
- **Tried:** to ask HDF5 for its chunks after the read. Its cache then holds the chunks that it made up, which the drawn files showed.
