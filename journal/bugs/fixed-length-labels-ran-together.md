# HDF5 labels of a fixed length ran together

- **Found by:** an independent test of imports.
- **Showed:** three station codes became one label and two empty ones. Longer labels crashed the import.
- **Cause:** netcdf-c 4.9.0 reads such a dataset's bytes into the room for pointers to strings.
- **Fix:** Tarn reads all strings through HDF5.
- **Tests:** `formats/fixed_length_labels_run_together`.
- **Cost:** none.
