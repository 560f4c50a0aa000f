# Values and labels were cut or moved where a dataset and its dimension differ in length

- **Found by:** an independent test of imports.
- **Showed:** `formats/short_scale_cuts_an_hdf5_dataset` and `formats/short_text_labels_move_to_other_cells`.
- **Cause:** netcdf-c reports the dimension's length. The true shape was asked of HDF5 only for chunked numbers, and only a shorter one was allowed for.
- **Fix:** it is asked for every variable. A longer one is refused, and strings are read only as far as they go.
- **Tests:** the cases.
- **Cost:** none known.
