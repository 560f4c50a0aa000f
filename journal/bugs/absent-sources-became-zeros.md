# An HDF5 source that could not be opened was imported as zeros

- **Found by:** an independent test of imports.
- **Showed:** `formats/missing_source_imports_as_zeros` and `formats/nodes_blank_a_virtual_dataset`.
- **Cause:** HDF5 gives fill values for a source that is absent, forbidden or beyond the limit of descriptors, and zeros beyond the end of external storage.
- **Fix:** Tarn reads virtual datasets itself, one source at a time, and fails for any that is absent or too short. It checks the lengths of external files.
- **Tests:** the cases, and `files.test_hdf5_storage`.
- **Cost:** each tile opens its sources twice, not timed.
- **Tried:** on paper, to check the sources first and let HDF5 read. It would still run out of descriptors unseen.
